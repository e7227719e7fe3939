# A second connection by default

The rule for when to try was [replaced](#no-trial-under-a-drive). The results before that heading are of the first rule.

## The problem
With default settings and a scan of 50 ms, a write that came just after a screen's poll missed its deadline. A batch server that goes on after an error then started 7 of 11 lots on a mixed recipe, with no fault at all (bug 1548). `max_connections = 2` cured it, but a default must be right.

The gate doesn't know what a further connection does to a device. It may be refused or left unread. The device may close its oldest for it, which loses a write and stops a drive. A serial gateway takes it, and then runs a write late that used to be dropped. And a paused leader that holds the last slot locks its successor out.

## Options

| design | why not, or why |
| --- | --- |
| Take `max_connections` for 2 | It fails on each of those devices. It also moves a writer's own polls away, which trips a watchdog that they feed. |
| Give the writes the new connection | A device that evicts then loses only polls, but one that refuses loses a write, and that kind is more common. |
| Try every device when the leader first connects, before any write | It never risks a drive. But quick devices would get further connections too, and after a failover the first write doesn't wait. Telling slow from quick while idle takes reads, behind which a device that ignores them would lose its first write. |
| Try only while nobody has written | A commander that writes first would shut the trial out for good. |
| Try while nobody has written, or when as many stations are seen at once as the trial makes connections | Chosen at first. Without the gate, each of those would have had its own. |

Only the last was built. `line/readers.rs` has its steps. Three choices in it matter.

- **The trial takes a poll's turn.** It starts when the connection is idle, no write waits and a poll would have gone. So a write waits behind it about as it would have behind that poll.
- **Only a device that is losing writes is tried.** Its answers must keep taking longer than a write can wait, or about half of that once a write has expired. Half alone came first, and evicted a drive with a scan of 20 ms that had lost nothing. One that has been quick needs eight slow reads first, so a hiccup starts nothing.
- **Side by side is measured, and twice.** Both connections get the same probe at once. A device that scans answers both together, and a gateway takes as long again for the second. One stall of the node can make two answers seem to come together.

We first meant to go by the existing sign of an eviction, a close within 50 ms of a new connection. A device accepts only at its next scan, and its close can be read before the handshake's end, so any close of the first connection during that step now counts.

A model that had written none of it then showed that the trial cost a lone station a write, at a device that takes 800 ms. Requests can't wait out two such answers, so a device that takes 250 ms or more isn't tried.

## One connection
Where the trial fails, the same station's next write used to find a poll in its way almost every time. So after a write's answer the polls wait a third of an answer's time for the next, which costs a device that scans nothing. The usual turn for a poll after eight writes would put a hole into every longer recipe, so polls wait until their own `timeout_ms` is nearly over.
That holds only if one answer takes longer than a write can wait. At a scan of 30 ms a writer and the screens take turns with no loss, and this rule would starve the screens. A download's first write can still meet a poll, and so can one in each `timeout_ms`.
In the recipe's script with a device that takes one connection, 12 of 33 downloads then started on their own recipe, and none of 15 with 0.6.0. Its screen got 213 answers in place of 303.

## Results
One run of 30 s for each version, side by side on an overloaded machine, with a source address. Each controller had a lone writer and three screens that poll without a pause, and its scan varied by a fifth. These are the writes lost of those sent, by 0.6.0 and now. A lost write costs the writer 0.5 s, so fewer are sent.

| device | 10 and 20 ms | 50 ms, 0.6.0 | now | 100 ms, 0.6.0 | now |
| --- | --- | --- | --- | --- | --- |
| Takes four | None by either | 17 of 79 | 0 of 113 | 29 of 55 | 0 of 107 |
| Takes two | The same | 11 of 84 | 0 of 113 | 25 of 57 | 0 of 108 |
| Takes two, and evicts | The same | 14 of 81 | 0 of 122 | 34 of 53 | 0 of 107 |
| Takes one | The same | 16 of 80 | 11 of 85 | 30 of 53 | 28 of 58 |
| Takes one, and evicts | The same | 13 of 84 | 15 of 77 | 29 of 59 | 31 of 53 |
| Serves its connections in turn | The same | 19 of 79 | 14 of 85 | 32 of 53 | 30 of 56 |

No poll was lost, and no connection that had written was ended. The screens, which started first, got about a tenth more answers with the second connection, and up to 6% fewer where the trial failed.
With the writer first, the devices that take two or four lost up to 6 of about 120 writes, in runs of which several had a change of leader, and the one that evicts lost its connection once (bug 2060).
In the recipe's script, 44 of 44 lots started on their own recipe.

`qgate plant run --cells 8 --controllers 1 --scan-ms N --screens 3 --writes 24 --polls 0 --seconds 15` has no source address, and several writers that don't wait for each other. Of 388 writes, 0.6.0 lost 0, 1, 83 and 245 at 10, 20, 50 and 100 ms, and this design 0, 0, 12 and 46. Those are about what `max_connections = 2` leaves, since writes also wait for each other.

Three campaigns of 20 faults at a scan of 50 ms gave no wrong answer. The one with a source address was clean. Of two without, one reported an outage of 2.4 s in one cell during a follower's one-way cut, which we didn't trace. The other was clean, and lost 333 of 953 writes where 0.6.0 lost 406 of 955.

## No trial under a drive
A model that had written none of this showed bug 2060 on real processes. Counting stations was a guess: a one-slot drive that evicts and a four-slot controller look the same until the second connection is made.

| rule | why not, or why |
| --- | --- |
| Put the readers' connection at risk | The device chooses its victim, and the oldest is the one that the drive follows. |
| Keep the verdict in the chain | The first trial would still stop the drive, and a device can be swapped. |
| **Try only on a connection that no drive can depend on** | Chosen. It has carried no write, no writer is left, or a hang-up is about to end it anyway. |

Only the last was built. The hang-up's 250 ms matter, since a batch server that reconnects after a lost write would otherwise write first on each new connection.

The trial now always asks for a third connection, so a device that evicts keeps a slot for a cut-off node's polls (bug 443). Asking that of every device would have been simpler, but would cost those that take two and refuse the third their second connection.

These are the writes lost in 25 s at a scan of 50 ms, in one run each on a loaded machine. The writer stays connected, and two screens poll.

| device | who starts | 0.6.0 | first rule | now |
| --- | --- | --- | --- | --- |
| Takes one, and evicts | The writer | 19 of 160 | 25 of 146, and the drive stopped | 21 of 154 |
| Takes two, and evicts | The screens | 8 of 61 | 0 of 63 | 4 of 61 |
| Takes two | The screens | 7 of 61 | 0 of 63 | 0 of 63 |
| Takes four | The screens | 8 of 61 | 0 of 63 | 0 of 63 |
| Takes four | The writer | 10 of 75 | 0 of 77 | 8 of 75 |

In the recipe's script, 44 of 44 lots still started on their own recipe. A real mbusd, a pymodbus server and a libmodbus server that takes one client lost no more than with 0.6.0. A libmodbus server with threads lost 0 of 125 writes, against 7 of 120.

With the polls elsewhere, a device closes the connection for writes as idle. `status` then advised `idle_close_ms`, which closes nothing while polls go on, so that advice is now left out.

Without a source address, a paused leader's successor got in on every device, as with 0.6.0. In one of the runs with a source address, a one-slot drive was evicted once, over 6 s after a failover. We didn't trace it.

Of 4,000 seeds of `qgate-sim run --slow`, 18 fail, and none shows a wrong answer or a late write. In 14 the closing round of writes ends too late, and in 4 a poll is lost with no excuse. We traced only seed 530, whose round began again after each write that met a probe.
An earlier form of those seeds found bug 2300. It also left a station with a fixed id one reply behind after a cut, which the manual assumes away, but of which the checker excuses only the first wrong value.

## What it costs
- A writer that comes before the screens, and stays, keeps the device on one connection. `status` names `max_connections`.
- A failed leader's second connection keeps its slot until the device gives it up, so the successor of a device that takes two has only one until then.
- A step of the trial takes a poll's turn even amid a download, and can cost it a write.
- Each new leader makes its own trial, and takes every station for a writer until it has heard a whole roll call. For a second or two it loses writes as 0.6.0 did.
- The polls of a station that has written stay with the writes, and can keep another station's waiting.
