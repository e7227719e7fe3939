# 1601: a hasty resend overtakes its first try, and both run

This is an assumption in 0.7.0, as the last section says. The others describe 0.6.0.

## Found by
A model that had written none of the product, on real processes. 0.5.0 has it too.

## How it showed
A pipelining station sent a write behind three polls, connected again 5 ms later for an older request's timeout, and sent the write again. The resend ran, and then the first try. Neither had `retry_of`. It takes a fixed id or a new one, and an address outside `run_once`.

## Cause
A settled write holds back an equal frame without an id only if that came 100 ms earlier. The readers end a series of tries at the first receipt.

## Fix
None. It is open.

## Test
`frame_under_a_fixed_id_that_its_hasty_resend_has_overtaken_does_not_run` is an expected failure.

## Cost
None.

## Attempts
Two were rejected by reasoning, and neither was built. Without the 100 ms, one of two programs on a host loses its command whenever the other's passes it. Demanding that the passing frame's connection be the younger still hits programs that connect for each job.

## In 0.7.0
A station resends on a new connection after 5 ms. Or two programs on its host each send that frame once, with the same bytes at the same times. A model built the obvious fix, and thirty such programs then ran 280 of their 900 commands, against 476.

`run_once` prevents it. The expected failure shows the assumption.
