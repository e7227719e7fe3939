# 4020: `keep` resets in ordinary situations, and starves a distant station

It is open, and no fix has been tried.

## Found by
Models that had written none of the product, on real processes of 0.7.0.

## What is known
| how it showed | cause | a likely fix |
| --- | --- | --- |
| With `deadline_ms` of 500 or more and a write in flight, even an idle screen is reset. | By reading, `Floating::decide` delays the move for the hold, past the 250 ms of `Notes::inherit`. | Don't delay a kept address. |
| A fault within 2 s of a planned move resets. | By reading, `can_be_noted` refuses while stragglers are expected. | Begin the notes once the former holder has ended its lingering. |
| At a round trip of 150 ms, 6 of 76 writes ran while the lost node stayed off. | By reading, the contest stays open, and a proof gets older than the 190 ms after which a write passes for a repeat. | Take the round trips out of both times. |
| Under the package's capabilities no connection was kept, and `status` was content. | Without `CAP_PERFMON`, the verifier refused `load_headers`, which reads stack that it never wrote. | Zero the stack, but only after [4019](4019-kept-dose-runs-twice.md), which this hides. |

The last didn't show in one later run. Nobody has traced why, and it may depend on the kernel.

## Test
`kept_connection_is_reset_at_a_slow_controller` is expected to fail.
