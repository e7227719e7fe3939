# 4052: a leader behind a slow link keeps the lead

## Found by
A model that tested the log's core, on real processes. 0.6.0 has it too.

## How it showed
The leader's packets to its peers took 12 ms each way. None of 1,000 writes ran, and `status` said "writable". At 22 to 35 ms the lead left and kept coming home.

## Cause
Placement knew of slow disks, stalls and lost packets, and not of delay. Beats stay evenly spaced on a slow link, so nobody was suspected.

## Fix
Each link times its round trips. [One rule](../lagging-and-distant-nodes.md) makes a node slow for its links, its stalls or its disk. It then hands over its leads and addresses, gets none, and `status` names it.

## Test
The case `leader_on_a_slow_link_keeps_the_lead`. The simulator's `the_other_two_carry_the_cell_while_a_node_is_far_away` tries 5 to 60 ms, at once and by degrees.

## Cost
The verdict takes about a second, in which writes are lost. An idle link has up to 25 more packets a second each way.
A node that stays slow for 1.5 s resets the connections that can't move with its addresses, such as those over TLS. It used to keep them through stalls and a hung disk.
