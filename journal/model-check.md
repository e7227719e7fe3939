# A model small enough to search

## Problem
Random runs rarely line up the five faults that a hole in recovery needs. A search finds them for
certain, but only in a model with few states.

## Options
The engine's own state has clocks, nonces and hashes, so no two states would ever be equal. We restated
its rules for safety, and let Stateright search them. Queues of messages were left out from the start: the
engine's messages are states, so "read a peer, act later" stands in for delay.

| version | a disk lost | a disk lost and a crash |
| --- | --- | --- |
| Terms up to 2, two records, every write sent, votes heard apart from winning | 1,643,927 states | not finished in 20 s |
| Sending optional; hearing a vote wins at once; all is flushed once no crash is left | 369,194 | not finished in 30 s |
| Elections counted instead of terms; lives adopted at once; a leader that lacks a committed record is already a breach, so one record is enough | not run | 445,243 |

The last step mattered most: without it, the search has to go on until a second record replaces the first.

## Results
No breach at any of these bounds. The first four run with the tests, and include every smaller bound. The others were searched before a recovering node could
copy from its second peer. A looser form of that step also holds with 2 elections, 2 records, a crash and a lost disk, in 47,353,030 states.

| elections | records | crashes | also | states |
| --- | --- | --- | --- | --- |
| 2 | 2 | 1 | | 1,262,957 |
| 1 | 2 | 1 | a disk lost | 3,928,664 |
| 1 | 2 | 0 | a disk lost, a declaration | 4,815,114 |
| 2 | 3 | 0 | sending | 233,329 |
| 3 | 2 | 0 | | 158,062 |
| 2 | 2 | 1 | sending | 2,103,955 |
| 1 | 1 | 2 | a disk lost | 4,601,160 |
| 2 | 1 | 1 | a disk lost | 4,646,732 |
| 1 | 1 | 1 | a disk lost, a declaration | 17,650,200 |

At first the tests ran the first three with one record: 195,900, 445,243 and 680,928 states. With one record
no two logs can diverge, so truncation was searched only at the fourth bound, which has no crash. We expected a second
record to need symmetry reduction, and measured before building it. With two threads a search, the model's nine tests take 13 s on 8
cores and 27 s on 2 (single runs on a shared machine, 52 to 59 CPU seconds). So the model stayed as it was. Recovery breaks
ties by seat, so swapping seats would also have needed an argument of its own.

It finds the four holes that the design named, each within the bounds that the tests use. One-round
recovery took 18 steps, and needs a leader that commits on both followers' copies and then loses its own.

## What writing it found
A candidate asks for votes before its own is flushed. If it crashes then, it can stand in the same term
with a shorter log, and the voter still showed its old vote. The model loses a committed record that way
in 12 steps. We could construct no such run of the engine, because the pre-vote stops that candidate from
standing, but the pre-vote was meant only to spare elections. A voter now shows its vote only while the
candidate's log deserves it.

## Replaced machines and the lease
The one fork that the engine really had involved a replaced machine, which the model at first left out. It now keeps a second machine under one name,
and the two may change places between any two steps. Without the rule that a disputed peer counts for nothing, the search finds a fork in 22 steps, after 40 million states.
The tests replay those steps, and search the bound with one election, one record and no crash, which has 1,076,003 states.
With any one crash as well, the search of the sound rules ran out of 20 GB, having found no breach. Allowing only another node's power cut didn't let it end in 20 minutes either.

The lease has a model of its own, since it is all about time. It has no breach in 17,290,249 states: 2.4 deadlines, three packets and a restart. The tests search 759,757.
Of six flaws that we tried, five let a write be overtaken. The sixth shortens a hold whose write outlasts the time in which the lease is withheld, and the rule that a lease must be fresh already rules that out.
