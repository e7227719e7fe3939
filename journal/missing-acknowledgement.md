# A missing acknowledgement

## Problem
A write is unacknowledged at its deadline. The device may be delaying its acknowledgement, the write
may be lost, or it may lie in a stalled link. Each calls for something else: wait, reset and prove the
connection dead, or keep the connection and log the write as late when it arrives.

## Options
| rule | slow device | lost write | stalled write |
| --- | --- | --- | --- |
| Reset at the deadline | loses its answer | quick | in doubt, and never known to be late |
| Reset after 500 ms (the released rule) | fine | shut for 500 ms | known only below 500 ms |
| Keep it for the whole timeout | fine, but can't be told from a late one | shut for 1 s | known |
| Keep it, and ping the device | fine | shut until the path is back | known |

Only the last was built. A ping is a handshake from another port whose last segment is held back, so
the device gets no new client. It needs no privilege, and no early retransmission, which the released
test for a cut cable needed and only Linux 6.15 has.

## What we got wrong
- "An answered ping and a missing acknowledgement mean a lost write" reset the connection of a device
  that acknowledges only with its answer. An existing test failed on it. The quick reset now also
  needs a ping that went unanswered first.
- The time before the first ping was twice the slowest recent *answer*, and one answered ping cleared
  the path for good. A fault campaign on a loaded machine then had one write in 53 arrive 422 ms late
  with no mark. Either rule explains it, and the run's records were gone before we could tell which.
  Now only acknowledgements that were seen to be slow lengthen the wait, and pings repeat every 50 ms.

## Limits
A stall that ends within about 60 ms of the send leaves no evidence, and neither does one of up to
500 ms before a device's first answer. A stall on the way back alone marks a write that came in time:
the mark says when it was acknowledged.

The independent check saw late writes of up to 120 ms go unmarked, though the manual said 50. The simulator shows why. On a prompt device, a stall of up to 58 ms goes unmarked.
The line can't tell such a stall from a slow acknowledgement and learns from it, so after one of 55 ms the next goes unmarked up to 118 ms. Order is kept either way, since the
hold starts at the deadline. We considered learning only from two slow acknowledgements in a row, and didn't build it. A device with one slow kind of write would then be pinged for each,
and one that ignores a second SYN would get false marks. A mark must rest on evidence, so we corrected the manual's figure.

A campaign under a flood later had a write that was held for over 70 ms and went unmarked. Its records were gone, but a script showed that this learning can do it: after a slow answer and a
stall of 52 ms, one of 80 ms went unmarked. A quick device now counts as slow to acknowledge only if a ping was answered while its request stayed unacknowledged.
That costs a device with one slow kind of write one ping. A device that has been slow from its first answer needs no ping.

A device that mostly answers within 4 ms is now pinged as soon as a write is missing near its cutoff, so short stalls are marked too.
[Bug 89](bugs/089-late-writes-look-prompt.md) has the figures.
