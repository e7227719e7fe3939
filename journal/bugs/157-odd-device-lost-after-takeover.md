# A device with odd replies was never served after a change of leader

## Found by
A model that was asked to break the first fixes.

## How it showed
A sensor that answers each read with its whole block got no answer through once the lead had moved.

## Cause
Only a reply that fitted could clear a debt, and a habit was learned only without debts.

## Fix
An odd reply that is all a request got is withheld like any doubtful reply, so silence then clears the debt.

## Test
`a_new_leader_learns_that_a_unit_answers_each_read_with_its_whole_block`.

## Cost
Each new leader learns the habit afresh, which costs about three polls.

## Attempts
None failed.
