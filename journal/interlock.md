# An interlock

This is the rule of 0.7.0. [Proofs](interlocks-by-proof.md) have since replaced its ways.

## The problem
FUXA goes on after a lost write and reports success, so a dropped setpoint started a lot on a mixed recipe (bug 2720). No setting cured that under a fault. [The rules](../docs/internals/interlocks.md) are in the manual, and this entry has the reasons.

## Where the knowledge lives

| design | why not, or why |
| --- | --- |
| In the leader's queue | It is lost in the very failover that drops the setpoint. |
| A new leader reads the log back | Sealed history is on disk, and the logic has no I/O. |
| The summary follows every address of every controller | It would grow without bound, and every checkpoint has it. |
| The summary follows only what an interlock lists | A plant adds its interlock after a loss, and that loss would be unknown. |
| **It follows those, and any other address while its last write has failed** | Chosen. A note in the chain says what to follow, so the summary stays a fold of the chain alone. |

Only the last was built. Its first form searched the marks for every confirmed write. A flood leaves a full list of failures behind, and a profile of a full node showed 1.5 to 1.8% of its time there, in a plant without interlocks. A filter of 256 bytes now comes first. We have not profiled it again.

The simulator's bound on memory caught the list of open writes keeping its room after a flood, by 280 kB.

## Judging at the last moment
Outcomes are chained every 20 ms, and a start follows its last setpoint within a millisecond. We first meant to have the start wait until they were in the log. But a leader that is handing over appends nothing, so a planned stop would have refused starts. The device now gets the outcomes that its node knows as plain data, and lays them over the chain.

## Writes that leave no record
This was most of the work. A write that dies with its node is in no log, and the setpoint's last record is the previous recipe's.

| rule | why not, or why |
| --- | --- |
| Setpoints must come on the start's own connection | It refuses every start of a station that connects for each write, and of an operator who sets values at another screen. |
| A node notes each broken connection | A dead node notes nothing, and a paused one notes it too late. |
| Any change of leader breaks all | It refuses starts after planned stops, and when only the leader was lost and the writer's node was not. |
| **A mark has the way that its write came by, and the way must be shown whole** | Chosen. A node's own notes go ahead of its later writes. For another process, the leader must hear it. A moved address counts as broken until its next holder vouches. |

An ordinarily closed connection keeps its process as its way. So a station that connects for each write is covered when that node dies.

## What the simulator found
A batch server with random habits downloads recipes through one random fault of 20 kinds, or a shed write.

| rule | seeds | lots on a mixed recipe |
| --- | --- | --- |
| As above | 400 | 1 |
| A writer whose proof has lapsed counts as broken until it is back | 4,000 | 5 |
| The same, with the excuse below | 4,000 | 0 |
| The same, with kept connections in half of the seeds | 3,000 | 1 |
| A former holder whose cable is back breaks every way | 4,000 | 0 |

In the first, a cut of the stations' side kept a setpoint in the station's TCP. The station gave up, and sent the rest on a new connection while the old one still looked open. The proof that a write is young lapses before a station can time out, so it serves here too.

The five all had a station that connects for each write, and a connect that failed in a cut of a cable. The nodes get the same packets as if it had never tried, and a plain cable starts that lot too. The checker excuses exactly that. No second reader has checked this.

In the last, a former holder came back from a cut, drew the station, and reset its connection. The holder still took that for open, and the station lost a write as it connected again. A whole download between the former holder's note and its reset would still slip through, which takes one of under 30 ms.

On real processes, `start_needs_its_setpoints.py fault` started 39 of 49 lots through twelve pauses and kills, and none on a mixed recipe. Without faults it started 44 of 44.

## Judgements that could have gone the other way
- **An address that was never written is in place.** Otherwise a range with a gap would refuse every start. So the very first write to an address can be lost with a node unseen.
- **A reset breaks a connection, unless it carried one request.** Some stations end every connection that way.
- **A value outside its limits counts as lost.** Its station had the right to write, and goes on.
- **A drop that is logged late still counts,** even if the setpoint has been written again meanwhile. That costs one start after a fault.
- **Masks that only clear bits are a Stop.** Others start if they can give the start's value.

## Known gaps
- A record doesn't say whether its write came by the floating address. So a planned move also hands on the setpoints that came by the holder's own address, and a later loss of that node isn't held against them. That has since been [fixed](bugs/3300-planned-move-vouches-for-own-port.md).
- A device that is listed twice in a cell has separate setpoints under each name.
- `doctor` goes by the pauses between writes, and may take a cyclic writer for a recipe. It therefore only advises.
