# 1366: reports and `--changes` kept values that no doubt could reach

## Found by
A model that had written none of the code, on real nodes of 0.5.0.

## How it showed
A report listed "1800 → 1900" for a write that lowered 2600, left out changes, and was certain where `state` was not. `--changes` hid a write after a `polled` event.

## Cause
Each track of a report had its own words, which only confirmed writes refreshed. A search ignored the polls that the leader could explain.

## Fix
A report asks the ledger before and after each record, by the rule that a state uses (`Sight`), and makes its ends as a state makes a moment. Any poll ends the old values of a search, and so does a release whose note comes late.

## Test
`tests/audit/ledger.rs`, whose tests of this fail on 0.5.0, and `tests/audit/truth`, which found the late note.

## Attempts that failed
The first version joined words from two unit ids, and `watch_against_a_model` caught values that no device had held. A second model found that a panel's change of one bit counted for every bit of its register, and that 3,000 repeats on an undeclared gateway of 30 units took 12 s.
The shortcut for those repeats also hid a repeated broadcast to five units or more, which tester f10 found. It now leaves out broadcasts and declared gateways (`a_report_lists_a_repeated_broadcast_however_many_units_it_undoes`).

## What remains
A device with a thread for each connection may run an unanswered write after a later, confirmed one. Readers end the doubt at that confirmed write. No record says when the old write can no longer run.

I tried the bound that `watch` uses: a confirmed write ends the doubt only if it comes a minute after the unanswered one. In `after_every_kind_of_fault_a_value_is_right_or_uncertain`, the certain values fell from 2,956 to 2,342 of 11,335, below the quarter that the test demands.
A setpoint that was corrected just after a timeout stayed uncertain until its next write, however late that came. So I took the rule out. What is left to try is to log whether the two writes shared a connection, or a probe lay between them.
