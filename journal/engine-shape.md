# Splitting the replica

## Problem
`Replica` had 22 fields and about 140 methods in 11 files, any of which could change any field. Writing a packet appended to the chain. A flag that skipped the
slow checks was cleared by hand in nine places. Five reasons to move the lead were spread over three files. And the words were private: a reader who knew Raft
had to learn that a *seeking* *stance* is a pre-candidate.

## Choice
Three types own the state, and `Replica` only joins them.

| type | owns | is told | tells |
| --- | --- | --- | --- |
| `Consensus` | The log, the ballot, roles and recovery | Messages, flushes, proposals | `Truncated`, `Elected`, and the log to read |
| `Gate` | The relay, queues, holds, outcomes and resends | Requests, results, the log | Proposals, permits and replies |
| `placement::preferred_leader` | Nothing | Each node's health and load | A successor, or none |

## Options
**How the gate hears of commits.** Before, committing called into the gate through a closure, which is what had tied the two together. We could pass an observer trait, or let the gate keep an
applied index and read the log, as etcd's users do. Reading decodes each record a second time, but consensus then needs to know nothing of its user. We chose that. It has one
hazard: a permit must not be made between a truncation and the gate hearing of it. `Replica::follow_consensus` runs after every input to consensus, and making a permit asserts
that its record is the committed one.

**The fast path.** The flag is now cleared in one function. The engine reaches a cell through `traffic` or `control`, and only the first leaves it set.

**Outcomes.** They were appended while a packet was being written, so that they shared a record and cost no packet. They still do, but `Cells::advance` appends them when it sees that a packet is due.

**Counting.** Drops were counted where they were refused and again where they were logged: 3,971 for 1,988. Counting at the leader can't be made exact, since a deposed
leader's record is replaced and logged again. Counting only at commit is exact, but shows nothing while the quorum is lost, which is when an operator looks. So a drop is counted
on the node where the write arrived, where each request ends exactly once. We then guessed that doubts could still be counted when appended. 17 of 2,000 seeds counted some twice, and they are now counted at commit.

## What we did differently from the plan
The plan was to fix the wrong answers and then reshape with behaviour unchanged. The fixes replaced a third of the crate, so we did both in one step. The simulator's checkers for the
new rules were written separately, against the old code, where 14 of their tests failed.
