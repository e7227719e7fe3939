# 4375: a repair at a panel hid the server's next loss

## Found by
A model that reviewed the new rules of 0.8.0 before their release.

## How it showed
A start was refused for a lost setpoint, and an operator wrote that at a panel. The server lost the same setpoint of the next lot, which started.

## Cause
A write after a refusal threw the server's overwritten write away, so nothing tied the address to the server.

## Fix
That write passes to the newer connection of its host. It goes only if the host has none, or a panel could never replace the recipe of a server that has died.
We first passed it only to a connection that had a proof. The case still mixed a lot in one of two runs. Outcomes are logged late, so the note of the next loss can come ahead of the repair's outcome.

## Test
`python3 -m tools.faults 4375`, and `config/tests/interlocks.rs`.

## What it costs
If the newer connection has no proof either, and its setpoints belong to another interlock, the operator must mend twice. A host that has written no setpoint between the loss and the repair is no longer tied to that address.
