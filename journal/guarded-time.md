# Guarded time, and one rule for certain values

The nodes' notes of absences are gone, and [a bypass now ends on two nodes' evidence](bypasses.md).

[Breaks](reading-breaks.md) have replaced the nodes' notes of absences, and the guesses from layouts.

## Problem
Models that tested 0.5.0 got reports which said "Guarded throughout" and "No confirmed write changed a value" of lots in which an oven had gone to 260 °C (bugs 1361 to 1376).
States and reports each had their own list of what breaks the guard, and reports kept their own values. Each took the lack of a record for proof.

## Options
These were weighed by reasoning, unless a number is given.

| question | option | verdict |
| --- | --- | --- |
| Where do lapses live? | In the ledger's fold | No. Outlines store that fold, and the first values of a pruned archive can't be made again. A release is also logged late, and the copy's end is no record. |
| | **In `Guard`, beside the ledger** | Chosen. It takes the ledger before a period, and adds what only the whole copy shows. A moment is a period of no length. |
| How is a removal known? | A new kind of record | No. It would do nothing for existing chains. |
| | **An empty layout, and the revisions** | Chosen. Searches and the ledger already heed layouts. |
| What does a report compare with? | Its own words, with more cases for doubts | No. Five bugs were such missing cases. |
| | **The ledger, through `Sight`** | Chosen. A repeat of a certain value costs one look at each address, so the cache by span could go. It had taken 952 MiB in one test, which now peaks at 66. |
| Are unit ids one device? | Merge them | No. An undeclared gateway would get false certain values. |
| | **They may be** | Chosen. The error is then only doubt. |
| New facts in a ledger | A new outline format | No, as above. |
| | **An addendum behind the old bytes** | Chosen. Two ledgers are equal if they agree on all that both know. |

Searches for changes keep their own table of values, since they read backwards. They share `Wiring`, `Passages` and the releases with the other readers, and the model below holds all of them to one truth.
Finding a lot still follows its tag's words itself, so that it can skim.

## The nodes' notes
Layouts and revisions proved too little for one controller's absence. A layout has only a digest, and a cell without a quorum logs neither. Three patches guessed at the rest, and each gave false lapses.

| option | verdict |
| --- | --- |
| Put the list in the layout | No. A record has 4 kB, a plant file up to 20,000 controllers, and an outage would still be blank. |
| Read the skipped revisions | No. A trial in another hall skips one too, and nodes that run their own files have none. |
| The leader logs each device that comes or goes | No. There is no leader in an outage. |
| **Each node notes it, and keeps the note on disk** | Chosen. The same two notes also tell of a bypass. |

A node notes an absence once the chain has its list, or else when the device returns. It drops one during which the cell took writes under another list, so a lone follower's wrong file is no lapse.
An end is logged with its beginning again, so a reader finds both by the blocks' times, and the summary needs no new field. A bypass is noted again each hour.

All three nodes log the same lapse. A node that returns late makes that device's values uncertain once more. A bypass is dated back by the longest gap between a node's probes, or from the last record if the node has just started.

## The model
`tests/audit/truth` runs a plant with lost answers, logged reads, releases, losses, connections, panels, renames, removals, second names and stepping clocks. It asks a node's routes, a folder, an archive and an export.
Its first full run came after nearly all the testers' scripts passed, and failed in 22 of 40 histories. It found a release with a late note in `--changes`, a former second name on an export, and clocks that were wrong by less than the gap between two records.
All 40 pass now. A chain from which one kind of record is left out fails it, for each of five kinds.

## Cost
A search by time reads the events of the two hours before it. On a chain of 5.6 million records in 50 minutes, a debug build took 47 to 58 ms for a short search instead of 42 to 46. Without outlines it took 415 to 648 ms instead of 56 to 123.
I measured no other times. A state now also reads the events of the day around it, and the revisions since its oldest value once in each process.
