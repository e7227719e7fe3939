# 87: `status` exited with 0 while no write could reach a controller

## Found by
A model that had written none of the product, on commit 49e09ef.

## How it showed
A controller was added, and the leader refused the reload since its port was taken. No write arrived, and `status` passed.

## Cause
`Views::outage` returned no outage whenever it found no leader's view of the controller.

## Fix
Only the leader's own word passes a controller. See [the rule](../status-needs-evidence.md).

## Test
`a_controller_that_the_leader_refused_to_load_is_down_until_the_cure_is_followed`, in `crates/qgate/tests/field/health.rs`, and `the_status_passes_only_on_the_leaders_word_for_each_controller`, in `crates/tools/admin/tests/port/status.rs`.

## Cost
`status` exits with 1 while a leader's admin port is out of reach, and between an edit of a controller and the last node's reload.

## Attempts
None failed.
