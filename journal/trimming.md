# Trimming the write path

## The problem
A review of 0.2.0 named about 2,200 lines that buy little, and set a target of 16,000 lines for the write path, from 18,800.
That figure counts the `src` folders of `cell`, `node` and `device` without their tests, and now also the crates that were split from them.

## The line's learning
| mechanism | verdict |
| --- | --- |
| Finding out whether a device's connections take turns | Removed. It put writes behind polls once a minute to find out again, and `doctor` measures it before a cell goes live |
| Inferring a serial line's speed | Removed. `baud` states it, and it only set the pause after a broadcast |
| Noticing that a device serves one request on each connection | Kept. With default settings such a device would otherwise keep leaving writes in doubt |
| Backing off when a device refuses or evicts for a further connection | Kept. A former leader's connections cause that too, and no setting can say so |
| The queue's own average of the answer time | Removed. The line measures, and tells the queue when a device is slow |

With eight screens on one block at each of four controllers, the single estimate changed little. Each figure is one run of 10 s of a debug build, per second.

| scan | connections | polls before | after | requests served before | after |
| --- | --- | --- | --- | --- | --- |
| 10 ms | 1 | 3,062 | 3,047 | 400 | 400 |
| 10 ms | 9 | 3,171 | 3,129 | 415 | 431 |
| 50 ms | 1 | 544 | 544 | 81 | 81 |
| 50 ms | 9 | 640 | 636 | 95 | 98 |

## Five ways to ping
We expected to merge some, and found that each has a reason that rules the others out. They now share one word, and *probe* is left to the Modbus read.

| ping | why no other will do |
| --- | --- |
| A line's SYN to the Modbus port | It must take the path of the stalled write, through the same firewall rule |
| A follower's SYN to port 9 | On the Modbus port it would use up a small stack's one slot |
| A SYN to a silent peer or a station | It needs no privilege, and a paused peer's kernel accepts it |
| An ICMP echo | A firewall can fake a refusal, and uIP ignores keepalive probes |
| ARP | A node has no address yet on the network that it asks about |

## Names
Only addresses have an *epoch*. A recovery's number is random and orders nothing, so it is a *recovery id*. Only the fence has *marks*.
A *stand-in* is a *fallback holder*, a channel's *duty* is its *mode*, and a *briefing* is the lists that a peer has yet to be told.
`Error` and `Options` stay in each crate that has them, as is usual in Rust.

## The target is missed
At commit 1c760f2 the count is 22,400: `cell` 8,600, `node` 5,800, `consensus` 4,100, `device` 3,400 and `load` 500.
We looked through `node`, `device` and placement for more, and found no unused code and no mechanism without a promise or a finding behind it.
Moving the supervisor and the plant file's handling into another crate would take about 1,150 lines off the count, and simplify nothing.
