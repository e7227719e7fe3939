# 1862: after a restore under load, a report called the lost time guarded

## Found by
A model that had written none of the code, on real nodes. 0.5.0 has it too.

## How it showed
Stations kept writing while `accept-loss` ran, and three of their writes were logged before its note. The report gave the lapse as no time at all, and `--changes` gave an old value from before the loss.

## Cause
Readers put a loss where its note lies, and date it from the last write that was sent before. The note waited in its node's queue behind the stations' writes. Only outcomes were held back for it.

## Fix
A leader that owes the note logs it before any write, outside its own sequence. For older chains, readers date the loss from the last write that lies before an outcome, and give the writes between there and the note no old values.

## Test
The case `writes_precede_the_note_of_a_loss`, `a_write_that_an_earlier_release_logged_ahead_of_a_loss_shortens_no_lapse` and the test after it.

## Cost
A busy cell logs two notes of one loss, and the operator's words are in the second.
