# 4033: a lot started on a mixed recipe despite its interlock

## Found by
Several models that tested 9187eef8. One campaign had 46 such lots.

## How it showed
A setpoint was lost without a record, its station went on by a new connection, and the start ran. That took a reset on the way, a planned stop, a connection that the gate closed, a new connection, a slow or waking node, a trim at a panel, more connections than the node probes, or a start at a panel.

## Cause
A start passed unless a node had noticed a loss and its note had come in time.

## Fix
A start now needs [a proof for each setpoint's connection](../interlocks-by-proof.md), which also has the costs. That replaces the fix of [bug 3300](3300-planned-move-vouches-for-own-port.md), since a move vouches only for the connections that it carries by name.

## Test
`python3 -m tools.faults 4033` has a case for each of the nine ways, which all fail on the program before this fix, and one for healthy habits. The simulator has `recipes.rs` and `qgate-sim run --interlocks`, and `config/tests/interlocks.rs` has each proof by itself.
