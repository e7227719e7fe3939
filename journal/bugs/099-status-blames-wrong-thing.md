# 99: `status` blamed the wrong thing, and `import` took a default for a column that it didn't understand

## Found by
Two models that read the journal of commit 49e09ef, and had written none of the product.

## How it showed
At the moment of a handover, `status` called the controllers unreachable. It put a stall's first drops down to a busy controller. A column of unusual ports or of timeouts under a foreign title got only a note.

## Cause
The three nodes' answers are not of one instant, and the old leader's lines were judged as the leader's. A leader can't tell a stalled link from a busy device at first. A column was suspect only if it held a well-known port.

## Fix
A node's lines count only if it says itself that it leads, and the command looks again before it blames a controller. A write that expires behind a request which the controller has neither answered nor acknowledged is dropped as `controller_silent`, unless a slow device usually takes that long. An unknown column of numbers stops the import.

## Test
`an_outage_that_ends_within_a_handover_is_worth_a_second_look`, in `crates/tools/admin/tests/port/status.rs`, and `a_column_that_may_be_a_setting_is_read_or_refused`, in `crates/formats/config/tests/import.rs`.
The simulator's `no_drop_in_a_stalled_link_is_put_down_to_a_busy_controller` fails without the new reason, and the fault case `stall_blamed_on_controller` now passes.

## Cost
`status` takes 300 ms longer, and asks twice, when a controller is down. A list with an unknown column of numbers needs `--ignore`.

## Attempts
None failed. An empty field still gives a new controller the default, since most lists leave such fields empty on purpose.

The fault case fails at times on a starved machine: in 4 of 24 runs at the lowest priority under a load of 150. Writes there miss their 20 ms outside the stall too, and `controller_busy` is the reason that is left when no other applies.
Counting only the drops behind the stalled write still failed under that load, so the case is unchanged. A leader that could tell its own delay from the controller's is left to try.
