# 2322: one lost frame stopped a sensor's answers for good

## Found by
The model that wrote the rule listed it as a cost. Another saw it on real processes, with a sensor that was unplugged for 3 s.

## Cause
The sensor answers one read and ignores the probes, so each reply might be that of the poll before, and nothing ends its debt.

## Fix
The debt stays. But once the unit has replied and then ignored a probe, a poll takes the reply if every owed request that it could answer is that very read, and no write is owed. The values are then proved to be those registers'. A unit that was being served so goes on after its next lost frame, which would otherwise cost it about five polls.

| option | verdict |
| --- | --- |
| End the debt after three silences, as 0.6.0 did | Another read can then get the wrong registers, which was bug 19. |
| Keep every reply back | A sound sensor stays dark until the whole line is declared `answers_reads = false`. |
| Pass such a reply on for any unit | Needless. One that answers probes is in step a round trip later. |

## Test
`such_a_board_is_served_again_if_it_is_only_ever_asked_one_read`, and `but_no_such_reply_goes_to_another_read_or_to_the_read_back_of_a_write` for the limits.

## Cost
If such a unit really runs behind, its poll gets the values of an earlier equal poll, as over a cable. A unit that is asked two reads whose replies look alike still loses its answers.
