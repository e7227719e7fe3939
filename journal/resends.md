# Telling a station's resend from a new command

## Problem
pymodbus resends a write after a timeout, with the same id and bytes. Plants also repeat identical writes all day, and some
clients use one id for everything. Taking a command for a resend fakes a success. Taking a resend for a command carries it
out twice, and an auditor sees two. Only the station's node knows whether the answer was handed over, and the resend may come
through another node, to another leader.

## Choice
Every node keeps its cell's last 2,048 writes, fed from the log, and a list of those whose answers were missed. When in doubt,
a write is carried out: linking wrongly costs a label, and absorbing wrongly costs a command.

## What we got wrong, and how we knew
The first version listed a write as missed only when it was dropped, overdue, or its node was lost. The simulator passed it.
The black-box check, whose stations resend as real ones do, did not.

| found by | case | fix |
| --- | --- | --- |
| Reasoning | The lead returns to a restarted node after 2 s, and pymodbus resends after 3 s, to an empty list. | Recall recent writes from the disk. |
| Simulator | That recall skipped a write whose wall time looked old. It hid an overlap, and faked a success. | Recall an unbroken run of records. |
| Black box | A cut heals, and TCP delivers a write and three resends at once. All four were new commands. | A repeat that arrives before the answer is a resend. |
| Black box | The station's node stops hearing the leader, which still hears it. | A link that works one way counts as lost. |
| Black box | A slow answer crosses with the resend on a new connection. | Link it, and carry it out. |
| Black box | A link is cut just after a write, and the third node takes the lead. 32 writes were carried out twice in 20 cuts. | The station's node answers from the committed outcome, so there is no resend. 0 in the same 20 cuts. |

Two broader fixes were tried and withdrawn, because the simulator's checks refused them. One let a retry inherit "ids were
advancing" from its first attempt, and so absorbed more. The other linked every repeat on a new connection, which breaks the rule
that a repeat of an answered write is a new command.

## Answers lost on the cable
The third black-box check cut a node from its stations, and 58 writes were carried out twice with no link. `send` had succeeded, so the node
believed the answers delivered. It now asks the kernel whether they were acknowledged.

One threshold wasn't enough. Resends came after 130 ms, yet TCP may delay an acknowledgement for 500. A client that starts its ids afresh on each
connection would then have had a real command absorbed. So after 80 ms a repeat is only linked, and after 600 ms it may be absorbed. For the same
reason a reset proves nothing: many clients close that way before their acknowledgement has left.

A dropped write is never carried out, so it's linked on less evidence. That closed the 34 cases in 20 cuts that had been left open.

## Two more labels
The fourth check ran on saturated machines, where nodes often fall silent for 20 ms. Each such false alarm marked their recent answers as missed,
and 32 repeats from stations with a fixed id got `retry_of`. If the repeat comes over the same connection to the same process, that node
wasn't lost, and would have said so itself had the answer been. The check also found the last of several held-back resends unlinked, when it
arrived 3 ms after the rest and so after the answer. A repeat within 20 ms of a resend, from a station whose ids advance, is now linked.

## Left
[promises.md](../docs/promises.md#a-stations-resend) lists the cases whose label can still be wrong. Most need the
station's node to say whether the first was still open when the repeat came, and the record has no place for that.

On 0d66f15 we ran the black box's three schedules again ourselves, in namespaces: 104 faults and 2.2 million writes. Two passed all 28 checks.
In the third, five resends that were dropped during a pause of two nodes lacked `retry_of`. Each followed a dropped attempt that had opened its
connection. We think that the new leader didn't yet know that attempt's outcome, but haven't confirmed it.
