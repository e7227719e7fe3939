# Sealed exports and signed ends

The verdicts on an export without a seal and on a folder's end have been [replaced](one-partys-word.md).

## Problem
Anyone could take a release out of an export's first line, and one node's key could add an end to an archive or a folder. Both verifiers passed the result ([bug 1363](bugs/1363-verifiers-pass-edited-copies.md)).

## Options
These were weighed by reasoning, unless a number is given.

| question | option | verdict |
| --- | --- | --- |
| Who vouches for the first line? | Heads that also cover releases | No. A release can be logged after the head, and no stored head has that. |
| | **Two running nodes, each from its own copy** | Chosen. It takes two more queries, and nothing is stored. |
| An export without a seal | `NOT PROVED` | No. Every older export, and each one from an archive, would raise an alarm. |
| | **It passes, and says `NO SEAL`** | Chosen. Without its seal, an edited export can be made equal to a sound one of 0.5.0, so no verifier can pass one and fail the other. |
| An archive's end | `NOT PROVED` without two signatures | No. Busy nodes sign different lengths, so sound archives would fail. |
| | **Readers stop at the shorter head** | Chosen, as in an export. The next run brings the rest. |
| A folder's end | Readers stop there too | No. After a crash, those are the writes that matter most. |
| | `NOT PROVED` if no other folder is given | Built, and undone. A node that ran 47 times for under a second failed with a sound folder in 2 of 2 runs, and one that a busy cell had left failed for good. Nothing in such a folder tells it from a forged one. |
| | Hold it against the peers' uncommitted records | Not tried. A committed record is in two logs, so three folders could decide. |

## Cost
An archive shows its last records, about a second's worth, only after the next run. If the cell's nodes are all lost first, it takes a restore to read them, and a restore takes them on one node's word.
