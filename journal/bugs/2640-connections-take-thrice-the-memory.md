# 2640: a polling connection took up to three times its former memory

## Found by
A model that reviewed [the one ring for a connection](../one-ring-for-a-connection.md), and measured a node with 6,000 connections beside the program before that change. No release had the bug.

## How it showed
| the node's anonymous memory, in MB | before the ring | with it | after the fix |
| --- | --- | --- | --- |
| All connections idle | 16 | 17 | 17 |
| After 20 polls of 10 registers on each | 24 | 49 | 49 |
| After 20 more, of 120 registers | 26 | 74 | 51 |
| After a burst of 60 on each, and 20 lone ones | 69 | 152 | 129 |

## Cause
A reply takes its request's place in the entry, and a connection keeps its last 17 entries for their ids. So it also kept its last 17 answers, though only a write's is ever given again.
And a ring kept room for at least 64 entries after a burst, as it had when an entry was a quarter of the size.

## Fix
A poll's answer is freed as it leaves, and a ring keeps room for twice the entries that it has.

## Test
`a_session_keeps_neither_its_polls_answers_nor_the_room_of_a_burst` in the crate `station`. Without the fix, a session keeps 4.4 kB after short answers, 8.7 after long ones and 16.4 after a burst.

## What remains
**A node still takes about twice the memory.** The 17 entries take about 4 kB, which is the table's second row. After a burst, we suppose that the allocator keeps much of what the rings give back.
A connection whose polls go unanswered keeps 256 of them, or about 64 kB. Settled entries would need a smaller type of their own.
