# Wrong results that the manual listed as limits

## Problem
A limit that describes a wrong result under default settings is a fault. So we read every limit and warning in the manual for a write that runs twice
or out of order, a wrong answer, and a false or missing record. They are listed by harm and likelihood, worst first.

## Fixed
Each has a test that failed before its fix.

| the manual said | why it was so | now |
| --- | --- | --- |
| Only functions 5, 6, 15 and 16 count as resends | Swallowing such a write by mistake seemed harmless. But the others are the ones that do harm when they run twice. | The condition is gone. The evidence for a resend never depended on the function. |
| Nothing: a test found it beside the next row | A restarted node takes connections before it has a leader. It dropped the resend unscreened, and the next try was no longer first on its connection. | The node remembers the id of such a frame, and screens its next try. |
| A frame that was refused in overload counts against a resend | Admission came before screening. | A refused write that repeats an unreported one is screened, and gets its answer. |
| A firewall rule for TCP alone disables the fence unnoticed | The filter read the packet's mark, and the test packet is UDP. | The filter falls back on the mark of the packet's TCP socket. |
| A doubt that was settled later stays in an export | The export stopped at each write's first outcome, so it also lacked `late` records. | It takes in all that the next 65,536 records say about its writes. |
| Past 1,024 waiting requests, a resend runs again | One list held all connections, and each request searched it. | Each connection has a queue, which the bound on its open requests already limits. |
| Past 1,024 unreported writes, a resend runs again | One slow write holds a node's report back, and later writes push it out of the list. | Dropped writes leave the list, and it holds 4,096. That is 30 s of a cell's flood through one node, and a write waits for about 1 s. |

### What we weighed and got wrong
- **Not counting a refused frame** is two lines. But a client that starts its ids afresh could then have its second command swallowed.
- **Screening every refused write behind a waiting one** made refusals cost as much as replies. Seed 59408 then took 3.5 s to work off a backlog, where 2.5 s are allowed.
  Only repeats are kept now.
- **A list of 16,384** took 8 MB in seed 34132, nearly all for dropped writes. Peers are also told the whole list before they hear of a leader.
- **The fence's fallback** would have dropped a reset under a tunnel, since the first filter cleared its mark and the second then found the expired socket.
  A bare segment now gets the latest possible deadline.

## Ruled out by Modbus or by physics
| result | why no gate can prevent it |
| --- | --- |
| A repeat runs again if it follows a poll, or if its original had its connection's first id | A client with fixed ids sends exactly these bytes for a new command. Nothing else in a frame tells the two apart, and a swallowed command is worse than what a direct connection does. |
| A repeat runs again on a healthy cell, or once its answer has been given | Whether a program has read an answer is not visible on the wire. |
| A repeat of an `in_doubt` write runs | Only the lost node knows whether the first left, and Modbus has no way to ask a controller. Refusing would lose a command that may never have run. The log links the two. |
| Without a source address, a stall of over `transit_max_ms` reorders writes, and so can one that begins as the leader stops | A controller checks no term, and a packet in a switch has no age limit. Only a handshake from the same address and port ends the old connection, and a free address can't be a default. |
| A write that left in time arrives late, perhaps unmarked | The only evidence of arrival is the acknowledgement, which a device may delay for up to 500 ms. A crashed sender never sees it. |
| Commands that were queued during a short cut run afterwards | TCP gives a retransmission a new timestamp, so nothing dates them. A direct connection runs them too. |
| A crash loses the record of writes that were refused without a quorum, and the newest count of refusals | The chain can't grow without a quorum, and flushing each refusal would let a denied host wear out the disks. None of these writes reached a controller. |
| One station's login admits all | Chain order needs one connection for all writes, and a login is a vendor's function that the gate can't recognise. |
| An RTU device's extra reply of the right shape is taken for an answer | RTU has no transaction ids. |
| A TCP receiver of the feed loses what it has read | TCP has no receipt from the program. HTTP has one. |

## Possible, and not built
| result | what it would take |
| --- | --- |
| A resend runs again if all three nodes are lost between it and its original | Each node's report would have to be in the boot memo, and a start would have to read the last 10 s of the chain. After a power cut it would need a flush for each batch of replies. |
| A resend runs again more than 10 s after the loss | Any window ends. A longer one meets clients whose ids have wrapped around. |
| Of several resends in a pipeline, the first is dropped for want of a leader, and the next comes once there is one and runs again | The dropped frames would have to be kept and screened later. We know no client that pipelines its resends. |
| A cell that is removed from the plant file under load ends with about 20 ms of writes `pending` | A reload would have to drain the cell, as a move does. The record is not false. |
