# An echo, or another write's reply, confirmed a rejected write

## Found by
Several models that tested 49e09ef.

## How it showed
After noise had spoilt one echo, the echo of the next function 6 passed for its confirmation. A second copy of the reply to "set 100" confirmed "set 9999".

## Cause
One answer without an echo made the line forget that its adapter echoes. A confirmation was compared only by its address.

## Fix
It takes three answers in a row without an echo to forget it, and a first answer behind noise is checked with a second read.

A confirmation of another value or quantity is [kept back](154-clamped-write-gets-no-answer.md) if it repeats the unit's last reply, and that one fitted its own request exactly. Any other still passes, since devices clamp values.

## Test
`one_damaged_echo_does_not_let_the_next_confirm_a_write` and `a_second_copy_of_one_write_s_reply_does_not_confirm_the_next`, in `device-io/tests/line/model/odd_replies.rs`.

## Cost
A device that clamps is answered after half a timeout when a write of exactly its limit is directly followed by one beyond it.

## Attempts
At first any echo restarted the count, even a confirmation that had been mistaken for one. An adapter that stopped echoing then never got a write confirmed again.
