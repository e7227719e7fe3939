# 88: The console's Plant and Cell pages misstated a release, a deadline, rates and an unknown state

## Found by
A model that had written none of the product, in a browser, on commit 49e09ef.

## How it showed
- A released cell promised to log refused writes, and a release that missed a node looked complete.
- A cell whose nodes didn't answer was "refusing writes" at "record 0", and one whose only controller was dead was green.
- The plot of waits had the plant's deadline. After a pause, 60 polls a second were drawn as 272, and a restart erased the others' polls.
- A device that had recovered was advised another protocol, and a sound one a longer timeout.
- A node that was cut off was named with both of its peers. A link to no cell, the tab's title and a very long key misled too.

## Cause
The pages had one flag, `writable`, for all that a cell can be, and took a missing count for zero. Advice was chosen from the symptom alone.

## Fix
`stateOf` tells released, unknown, refusing and failing cells apart. A node marks the samples that a pause has spoilt, and polls that lack a node's share are drawn apart. Another protocol is advised only until the device has answered, and a longer timeout only if nothing else disturbed the minute. A silent node's part in a release is said to be unknown.

## Test
`the_console_says_no_more_than_is_known` and the other tests of `crates/qgate/tests/admin/console.rs`. `a_device_that_has_answered_is_never_told_another_protocol`, in the line's model. `a_release_is_not_called_complete_while_a_node_is_silent` and `a_node_that_is_cut_from_both_peers_is_named_alone`, in `crates/tools/admin/tests/port/status.rs`.

## Cost
None.

## Attempts
None failed. The writes that a paused node drops are still plotted at the times that the chain gives them, which can be in bursts.
