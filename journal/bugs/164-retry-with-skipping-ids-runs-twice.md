# A retry on the same connection ran twice unless the ids went up by one

## Found by
A model that was asked to break the first fixes.

## How it showed
A station shared its counter between two devices. Its retry after a leader's loss was carried out again.

## Cause
A retry was expected only behind a write whose id was the next after the last.

## Fix
It is expected behind any write whose id differs from the last, unless that id is 0.

## Test
`only_a_repeated_id_counts_as_no_step_and_only_steps_of_one_make_a_run`.

## Cost
None. The first request on a connection that was handed over is still not covered, since the new node doesn't know the last id.

## Attempts
I first counted a jump to 0 too, and raised the length of a proven run by one. That small change of timing gave
`the_lead_does_not_swing_when_the_load_shifts` 6 handovers on one seed, where it allows 4. The cause was not traced.
