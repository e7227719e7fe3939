# One late reply on a line without ids shifted all later answers

## Found by
Several models that tested 49e09ef.

## How it showed
After one reply that outlasted `timeout_ms`, polls got other registers' values, and rejected or unheard writes were confirmed. It took a late exception, a stall of several timeouts, a second unit, `reuse_connections = false` or `answers_reads = false`.

## Cause
One reply of the probe's shape, from any unit, counted as proof that nothing was owed. Only the last lost probe was remembered, the demand lapsed after 1 or 8 tries, and lines without reads or without reuse had no rule at all.
The first fix then took one silent `timeout_ms` for proof, and a second stall looks just like that.

## Fix
The line keeps each unit's lost requests in order, and withholds any reply that could be one of theirs. It serves that unit again once a reply has shown it to be in step.
[Replies without ids](../replies-without-ids.md) has the rule.

**What is open** can't be told by any rule. A unit whose replies all look alike, such as one that answers no reads and has one register, sends the same bytes
after a lost request as after a run of stalls. Three silences in a row end its debt, so four stalls in a row can shift its answers.
And a new leader doesn't know what its predecessor was owed, so a takeover amid several stalls can still shift them.

## Test
`stalls_in_a_row_shift_no_answer`, `nor_do_they_if_the_stalls_come_in_a_row` and their neighbours, in `device-io/tests/line/model/late_replies.rs`, fail without the second fix and pass with it.
The fault case `two_stalls_shift_answers` now passes. `many_stalls_confirm_wrong_write` shows what is open.
The simulator's `RightReplies` excuses a poll's answer after a stall of two timeouts only if the leader changed too.

## Cost
Nothing if the probe's answer is unmistakable. Otherwise one answer is withheld, and the line waits for another `timeout_ms`. A dead unit's first failure costs two timeouts where it cost one.
A takeover takes three more probes. A unit that can prove nothing loses three answers after a lost request, where it lost one, and seven or more if it ignores every probe without `answers_reads = false`.

## Attempts
- Never ending a debt by silence shuts such a unit out for good after one lost frame.
- Striking off stray replies just after a takeover let the predecessor's backlog pass for the successor's own probes.
- Striking off nothing until a takeover was proved kept a unit that refuses probes waiting for eight timeouts, if one probe was lost. Two more silences now end that caution.
- Probing with another function until that was answered starved the writes of a device that ignores it.
