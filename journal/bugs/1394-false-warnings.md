# 1394: marks, reasons and notes give false warnings

## Found by
A model that read the journal, the manual and the tests of 0.5.0.

## How it showed
Timely writes are marked `late` or `overtaken`. A drop is blamed on the controller when a node or a link caused it. After `restart_with_two_after_s`, a search says that an operator accepted a loss.

## Cause
Each is worded for its commonest cause.

## Fix
Notes and reports no longer say who accepted a loss.

**Still open:** a cut on the way back looks to the node just like one on the way there, so a timely write is marked `late`. An unanswered write is marked `overtaken` since nothing shows that it wasn't. And `controller_busy` is still the reason that is left when no other applies. None of these had a new attempt.

## Test
The case `unattended_restart_blames_an_operator` showed the wording, and passes. `a_timely_write_is_not_marked_late_for_a_cut_on_the_way_back` is expected to fail.

## Cost
None.

## Attempts
Logging `maybe_late` wherever nothing proves the write missing was weighed, and not built. A stalled path never gives that proof, so nearly every write that really is late would get the weaker mark. Only `late` carries `overtaken`, and only it keeps a state from vouching for the value. So `maybe_late` must first get that flag, with all its readers, or a false warning would become a wrong answer.

The case first looked in the chain's events, which word it rightly.
