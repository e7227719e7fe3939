# 3121: a holder that has been alone and its heir both log one write

## Found by
`qgate plant faults` with `on_failover = "keep"`, once in 440 faults, before the release.

## How it showed
Two nodes were unplugged for 700 ms. A station's retry then had two records, both dropped: `no_quorum` from the holder, and `late` from the heir.

## Cause
A holder that had been without a quorum for 250 ms took its new writes for beyond any heir, but went on noting them.
We infer from the logs that its notes arrived as the cables came back, and that the address moved right after.

## Fix
Such a holder ends the notes of a connection once its station has answered there. Whether an heir may get a write now depends only on whether it was noted.

## Test
`a_write_that_a_holder_has_refused_after_long_being_alone_goes_to_no_heir`.
