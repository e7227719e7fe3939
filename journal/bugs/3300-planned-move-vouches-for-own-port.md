# 3300: after a planned move, a start could run without a setpoint that had come by a node's own port

## Found by
A model, in [the last check of 0.7.0](../check-of-0.7.0.md), at seed 93032 of the campaign on 8bc5440b. [The interlock's entry](../interlock.md) had it as a gap, but the known issues and the assumptions didn't.

## How it showed
A recipe's writer used a node's own port, and its controller also had a floating address. That node was stopped by plan, and reset the connection under a setpoint that no node had logged.
The writer went on at another node, and its start ran with the previous recipe's value there.

## Cause
A record doesn't say which port its write came by. So the note in which the next holder vouches for a planned move took over every mark of the former holder's process, those of its own port too.
From then on nothing that befell the former holder counted against them, for as long as they weren't written again. An address that goes home does the same, so a later crash would do.

## Fix
A holder that has taken a setpoint by its own port says so as it parks the address, and the next holder then doesn't vouch. The setpoints count as missing until they are written again, as after any other move.
If the first such setpoint comes while the address is parked, its node notes that connection as lost, right behind the write. In the simulator that window is about 20 µs wide.

This costs a start after a planned move wherever a controller with a floating address gets setpoints by a node's own port. The campaign showed that in several runs, and the manual says to use only the floating address.

## What else was weighed
- **A flag in the write's record** is exact, but changes the format for a rare case.
- **Vouching for each connection that came along** needs no new field. But a station that connects for each write has none, and would lose its setpoints in every planned stop.
- **The former holder could note its own port's connections as lost.** It hands over the lead at the same time, so that note can come after the next holder's.

## Test
`planned_move_vouches_for_no_writer_at_the_former_holders_own_port` in the simulator's `recipes.rs`. It fails without either half of the fix.

## A second reading
Another model found that the fix had a side effect. An heir that vouches for nobody no longer reported its own cable's return, unless it had taken a setpoint, though it may then reset a later holder's writer. Every heir reports that again. We have no test of it.
The reader also supposed that a later kept connection can heal a mark that such an heir's note has missed. We didn't stage that.
