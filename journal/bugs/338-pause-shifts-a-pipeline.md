# 338: A pause gives a pipeline under one id its last answer in place of its first

## Found by
A model that had written none of the product, as it tried the clients on commit 29b0813.

## How it showed
A station sent two reads under one id in one segment, and matched the answers by order. After a pause of 120 ms, its node sent only the second answer, in 6 of 6 tries.

## Cause
The kernel dates only the last request of a read. The first could have come 100 ms earlier, and that was taken as proof that the second gave it up.

## Fix
If the times fit a pipeline as well as a timeout, neither request is answered, nor is any under that id within another 100 ms. Either answer would be wrong for one of the two kinds of station.
The same holds when a reply is kept back for a request that lies unread. Tries with the same bytes are not affected.

## Test
`the_last_answer_of_a_pipeline_that_a_pause_has_held_up_is_not_sent_in_the_first_s_place` fails without the fix and passes with it. The finder's script passes.
`a_reply_that_was_kept_back_takes_the_rest_of_its_pipeline_with_it` has the unread request.

## Cost
Such a pipeline loses all its answers to the pause. A station with one id that sends two different requests into one pause loses the second answer too.

## Attempts
The socket's count of segments could show that both came in one. But that takes a system call for each read, and says nothing of two segments.
