# 1394: marks, reasons and notes give false warnings

## Found by
A model that read the journal, the manual and the tests of 0.5.0.

## How it showed
Timely writes are marked `late` or `overtaken`. A drop is blamed on the controller when a node or a link caused it. After `restart_with_two_after_s`, a search says that an operator accepted a loss.

## Cause
Each is worded for its commonest cause.

## Fix
Notes and reports no longer say who accepted a loss.

A drop is the controller's only if the write was committed, and its leader awake, for half of its time. Otherwise it is `late`. The console says "acknowledged late", as the log and the alert do, and no longer "forwarded late".

**Still open:** a timely write is marked `late` after a cut on the way back. An unanswered write is marked `overtaken` since nothing shows that it wasn't, and every page words that as a possibility. A pause of the leader of under 20 ms still counts as the controller's time.

## Test
The case `unattended_restart_blames_an_operator` showed the wording, and passes. The simulator's `no_drop_in_a_leader_s_pause_is_put_down_to_a_busy_controller` and the test after it failed before the rule for drops. `a_timely_write_is_not_marked_late_for_a_cut_on_the_way_back` is expected to fail.

## Cost
None.

## Attempts
Logging `maybe_late` wherever nothing proves the write missing was weighed, and not built. A stalled path never gives that proof, so nearly every write that really is late would get the weaker mark. Only `late` carries `overtaken`, and only it keeps a state from vouching for the value. So `maybe_late` must first get that flag, with all its readers, or a false warning would become a wrong answer.

A second look found no proof to be had. A link that holds a write for 150 ms, and one that holds its answer for as long, give the node the same bytes at the same times. Only the device's own TCP timestamps differ, and small stacks have none. So `late` would never be logged, and the three checkers that want it on a late write would have to be weakened.

For drops we first meant to ask whether a request was at the device as the write expired. But at an overloaded device each drop is found just after an answer, when none is.

The case first looked in the chain's events, which word it rightly.
