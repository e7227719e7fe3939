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

A unit that a new leader had not asked in its first three timeouts was taken to owe nothing, so one long stall across a takeover still shifted its answers.
Its first poll now waits for two probes of different sizes, however late it comes.

Those two probes were just what a predecessor sends to a stalled unit, so one long stall still shifted the answers if it ended under the first of them. That was so whether the unit answered probes or refused them.
The first reply of such a unit is now followed by a pause, in which the rest of its backlog comes out unasked. A write no longer spares the unit's first poll that test.

**What is open** can't be told by any rule. Take a unit whose replies all look alike, such as one that answers no reads and has one register, and two courses of events.
In the first it misses one request, and confirms each later one at once. In the second it sends each confirmation only when the next request has come. The gate sees the same bytes at the same times, for as long as we like.
A gate that ever passes on a confirmation in the first course does so at the same step in the second, where the unit may go on to reject that write. A pause doesn't help, since the stall may outlast it.
So the only safe gate confirms nothing ever again after one lost frame. Ours ends the debt after three silences, and four stalls in a row can shift the answers.

A new leader is in that position with any unit, since it doesn't know what a dead predecessor was owed, and those replies may have any shapes. Each further probe only makes a match less likely.

## Test
`stalls_in_a_row_shift_no_answer`, `nor_do_they_if_the_stalls_come_in_a_row` and their neighbours, in `device-io/tests/line/model/late_replies.rs`, fail without the second fix and pass with it.
`nor_does_it_if_that_reply_comes_long_after_the_takeover` fails without the third fix and passes with it.
`one_long_stall_across_a_takeover_shifts_no_poll_s_answer` fails without the fourth fix and passes with it.
The fault case `two_stalls_shift_answers` now passes. `many_stalls_confirm_wrong_write` shows what is open.
The simulator's `RightReplies` excuses a poll's answer after a stall of two timeouts only if the leader changed too.

## Cost
Nothing if the probe's answer is unmistakable. Otherwise one answer is withheld, and the line waits for another `timeout_ms`. A dead unit's first failure costs two timeouts where it cost one.
A takeover takes three more probes. A unit that can prove nothing loses three answers after a lost request, where it lost one, and seven or more if it ignores every probe without `answers_reads = false`.
After a change of leader, the first poll of each unit waits for two probes, or for two timeouts if the unit ignores them, and is then lost too.
The pause adds 50 ms to that, or twice the time of an answer, up to a quarter of `timeout_ms`. [Bug 398](398-slow-backlog-passes-for-probes.md) added a second.

## Attempts
- Never ending a debt by silence shuts such a unit out for good after one lost frame.
- Striking off stray replies just after a takeover let the predecessor's backlog pass for the successor's own probes.
- Striking off nothing until a takeover was proved kept a unit that refuses probes waiting for eight timeouts, if one probe was lost. Two more silences now end that caution.
- Probing with another function until that was answered starved the writes of a device that ignores it.
- The line's model failed 3 of 20,000 seeds whose stalls come in a row. With the pause, only seed 18579 fails. [Bug 1321](1321-stalls-shift-answers.md) has its trace.
- One long stall across a takeover can still confirm a write that is like the stalled one, if it is its unit's first request. `nor_does_it_confirm_a_write_like_the_stalled_one` shows that, and is expected to fail.
  A unit that is deaf while it stalls then sends the very bytes of a sound one, so only a read before the write can tell. We tried that, and the test passed. But a unit that only takes writes then had its
  confirmation withheld after every change of leader, so that a retry would run twice. A write with the default deadline also expired behind the probes. We took it out as the worse fault.
- A whole `timeout_ms` in place of that pause would also cover a unit that falters in its backlog for less than that. We didn't build it, since a line of 30 units would then serve nobody for 30 s after each change of leader.
- Having the leader tell its peers what it is owed was not built. It would leave only the requests of its last moments unknown, and narrow the case of a takeover without ending it.

## In 0.7.0
Silence no longer ends the debt of a request that had no reply, so a unit whose replies all look alike loses its answers until it is declared. The chain's summary keeps each unit's unanswered write, and that unit's first write waits for two probes. [A line that never guesses](../a-line-never-guesses.md) has the rules and the last attempt.

`many_stalls_confirm_wrong_write`, `stalls_in_a_row_never_shift_the_answers_of_a_unit_whose_replies_all_look_alike` and `nor_does_it_confirm_a_write_like_the_stalled_one` now pass. The first has a device that is not declared, since the declared one is an assumption.

Two things remain as assumptions.

- **A device with `answers_reads = false`.** It misses one request and answers the rest at once. Or it sends each reply only when the next request comes.
- **An earlier leader's reads.** A sound unit answers a new leader's probes. Or a stalled one lets out its replies to the old leader's like probes at just those times. Seeds 6981, 18579 and 26737 of `nor_do_they_if_the_stalls_come_in_a_row` do that, and no other of the first 30,000.
