# 3000: in an overload, a write waited in its station for the node's acknowledgement

## Found by
The checker of `qgate plant run`, which had one to three late writes in many runs at 2.5 to 3.5 halls on nodes of two cores. A model traced them with a capture.

## How it showed
A write reached its controller 55.6 ms after its station had sent it. These four runs had every packet captured on loopback. Each row gives the longest time, in ms.

| halls | writes that ran | in the station's TCP | writes that waited there over 5 ms | from the node's kernel to the controller's | findings |
| --- | --- | --- | --- | --- | --- |
| 3.5 | 209,488 | 23.3 | 53 | 43.2 | 1 |
| 3.5 | 197,811 | 3.6 | 0 | 42.9 | 0 |
| 2.5 | 148,187 | 14.9 | 10 | 42.8 | 0 |
| 2.5 | 162,735 | 18.7 | 8 | 42.7 | 0 |

So no write left late by its arrival, and P2 held. The late one had waited 15.6 ms in its station and 40.0 ms in the gate.

The plant's own controllers dated a write up to 18 ms too late when they lacked a core, since TCP keeps only the newest stamp. That can give a false finding where there is no capture, though none of these runs had one.

## Cause
The node had left that connection unread for 40 ms. Linux acknowledges small segments only when they are read, when a reply leaves, or after 40 ms. The station's congestion window was full after 17 of them, so it kept the write until the read. The write then arrived in an empty socket, and looked new.

The timetable had a guard against this, which asked the kernel to acknowledge each fourth segment. **It did nothing.** `TCP_QUICKACK` sends no acknowledgement while data lies unread, as ten lines of Python showed in 8 trials of 8. That is why the guard had cost no packets.

## Fix
A read of four requests or more may have opened a full window. If its last byte had lain for longer than the wire's margin, what follows within a round trip and a millisecond counts from that byte, since the station held nothing back before it. This also covers a node that was paused.
A read of fewer requests, or a prompt one, costs a comparison.

| other ways | why not |
| --- | --- |
| A raw acknowledgement for each fourth segment | It takes several system calls on a node that has no time, and a paused node sends none. |
| `TCP_DELACK_MAX_US` | It needs Linux 6.15, and adds packets just when the node is full. We didn't try it. |
| The same dating after any late read | It would cover Nagle's rule too, but that station waits for a reply as it does on a cable. |

## Afterwards
A script paused a real node for 28 ms under a deadline of 25 ms, filled a station's window with polls, and sent a write. That ran 31 to 36 ms later in 12 trials of 12 before the fix, and in none after it.
The station first needs slow answers, or its TCP sends the write at once as a probe for a lost tail. The script depends on milliseconds, so it isn't among the tests.

Three runs at 3 halls on commit 6465b661, in a build for debugging and without the timetable, had 404,915 writes in their captures. None took over 43.1 ms from its station's send to its controller's kernel. Only four writes waited over 5 ms in their stations, so these runs hardly test the fix.

**The checker still had 55 to 580 findings in each, and all that we captured were false.** The simulators had only four cores, and their controllers dated writes up to 64 ms too late. So a finding of `plant run` in an overload needs a capture, or idle cores for the simulators.

## Test
`a_write_right_behind_a_late_read_of_many_requests_is_as_old_as_the_last_of_those`
