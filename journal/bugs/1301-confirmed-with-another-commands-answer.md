# 1301: a command was confirmed with another's answer

## Found by
Several models that tested 0.5.0 on real processes.

## How it showed
Two libmodbus clients on one host had their ids in step, and one had connected again. On a healthy cell, 40 doses were confirmed and 20 ran. After a follower's kill, a batch job had six confirmed and three run.

## Cause
The leader gave a frame the last equal write's answer if its connection had not counted up to its id. That shows neither that it is a resend, nor of what.

## Fix
An answer never crosses connections. The frame waits for the earlier write's receipt, and then runs or gets silence. Only a session answers a resend, on its own connection and after 256 counted ids.

## Test
`second_client_in_step_with_the_first_has_its_own_command_run` and `new_command_gets_no_answer_of_one_whose_receipt_was_lost` in the simulator. The first scripts now show 40 of 40 and 3 of 3. `TrueConfirmations` had accepted the run of any equal frame, and now demands one of that very command.

## Cost
A resend on a new connection gets a timeout in place of its first answer, until the window has passed.

## Attempts
[The design](../receipts-need-evidence.md) has the options. The first version lost the guard after a rejection, since the second try counted as a reused id. A testing model showed the third try running again. It is now a further try of the same request.
