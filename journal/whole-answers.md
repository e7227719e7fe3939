# When an answer is whole

## Problem
An answer used to be whole unless some part noticed otherwise. The command, HTTP, the feed and the witness each had their own list of things to notice, and each list had holes.
A node counted as current by its status, whatever its disk held.

## The rule
Before it reads, a reader works out what it is owed, in `search/standing.rs`.

| question | answer |
| --- | --- |
| Which cells? | Those of the plant file and the roster, and for a feed those in its state file |
| Which nodes? | Those that the roster names. If they show no quorum, every node is asked, since the cell may have moved. |
| How many records? | The greatest `committed` of a node with a quorum |
| Which records? | Those that end in that node's hash. A disk that returns after an accepted loss may have a longer chain. |
| Who can vouch for that? | The leader of the highest term. Otherwise any node with a quorum whose `committed` reaches the end of the logs of all who answer, if those are two. We [first left out the logs](bugs/560-followers-vouch-for-short-chain.md). |
| Has the chain lost records? | Yes, if two nodes of a quorum both hold fewer than the reader has seen. Every committed record is on one of any two. |

The request carries that length. A node waits up to 1.5 s for its disk to reach it. A copy that stays short, or has archived the first records, declines while another is left to try,
and the best of them is read in the end. Whatever is still lacking is a `Gap`, and `Gap::is_omission` is the only list. The command prints a gap, HTTP refuses it, and the feed fails the round or sends it on.
`/audit/log` is the same search, held to one node's copy.

A release or a loss is noted when the cell next has a quorum, which may be after the time that was asked about. So a search reads on past its end, until a later write has been forwarded.
A release may be noted later still, so the chain's summary lists the released periods.

## Removed cells
A removed cell takes no more writes, and may never have a quorum again. If it has none though all of its listed nodes answer, there is nothing to wait for.

| what those nodes hold | search and feed | witness |
| --- | --- | --- |
| Records that one knows to be committed | Read the longest copy | Checks it as any other |
| Further records, which none can confirm | The same, with `Gap::Removed` | The same |
| Nothing, or fewer than two are listed | `Gap::Removed`, unless the nodes are listed and the cell is not known to have run | An alarm if it has seen the cell signed and the nodes are listed. Otherwise it says that the cell is gone. |

`init` notes in the roster when a removed cell's nodes have left the file, and a search that starts later has no gap.
While a listed node is silent the cell has no quorum in the usual sense, and its short copies raise no alarm.

## What it costs
- A search just after a write waits for a flush. With one stalled disk, a search or a feed's round may take 1.5 s longer.
- A reader that can reach only one follower never gets a whole answer.
- Over HTTP, more searches need `partial=true`. Once a removed cell's nodes have left the plant file, those of the whole plant do unless their `from` is later.

## What is still open
A range of indexes can be proved, and a range of times can't. A refused write may enter the chain later, under its old time.
A release that only one node knew of is noted only when that node returns.
