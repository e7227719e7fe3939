# 354: a unit that only takes writes shut its line after a change of leader

## Found by
A model that had written none of the product, on real processes. The fix of [bug 19](019-late-reply-shifts-answers.md) had caused it.

## How it showed
A display on a serial line confirmed writes and ignored reads. After a planned stop, the line's other unit got no write in the 45 s that were watched.
A relay board that ignored all reads but those of its four coils shut its line for 20 s after one lost frame.

## Cause
The display's confirmations were withheld until it had shown that it was in step. Each cost the line a silence, and then a probe that timed out.
In the line's model it took eleven such rounds to give up on a proof.

## Fix
After a takeover, a unit that has twice lost a probe and then confirmed a write gets no more probes, unless it has been late. Three silences end its debt, as on a line with `answers_reads = false`.

Any unit that has lost a probe in two rounds is also taken to be in step after three prompt replies in a row, each followed by a silence. [The rule](../replies-without-ids.md#the-rule) says why that is evidence.

## Test
`a_unit_that_only_takes_writes_is_soon_served_again_after_a_takeover`, in `device-io/tests/line/model/late_replies.rs`, fails without the fix and passes with it.
In the finder's script for the display, every request is now answered from 15 s after the stop, which is when it begins to count.

`three_prompt_replies_end_the_debt_of_a_board_that_ignores_them` fails without the second rule and passes with it. In the finder's script the board's outage fell from 19.8 s to 8.1 s.
`a_slow_sensor_does_not_pass_for_prompt_at_any_steady_pace` fails if the silences are all of one length.

**What is open** is that rest of the outage, which is 1.8 s under 0.3.0. A change of leader costs about as much for each sensor that answers only the read of its one register.
With five of them, another model's script still loses writes for about 40 s after the stop. A unit that takes over a sixteenth of `timeout_ms` to answer still costs 20 s. These tests show it, and are marked as expected to fail:

- `one_lost_poll_of_a_board_that_ignores_other_reads_does_not_shut_the_line_for_long`
- `nor_does_a_board_that_ignores_them`
- `a_takeover_costs_a_sensor_of_one_register_no_more_than_another_unit`

The first of those passed until bug 397 was fixed. A second model read the change, and found its limits the same.

## Cost
Such a unit still loses four answers after a takeover, and keeps its line waiting for seven timeouts. It has the weaker guard of a unit whose replies all look alike.

A polled unit that ignores the probes can now be misjudged after four stalls in a row, if three of them each end just as a request comes. It took about nine, with no such timing.
Nor does promptness expose a unit that sends each reply only when the next request has come, which is the case that [bug 19](019-late-reply-shifts-answers.md) shows no rule can tell.
Another model staged one. Its polls got wrong answers from 4.4 s on. Without this rule they got the first at 9.9 s, and nearly all were wrong from about 45 s on, so we kept the rule.

## Attempts
The first version also applied to a unit that had answered or refused probes. The line's model then gave a wrong answer in 5 of 40,000 seeds whose stalls come in a row, where it gives 2 without the rule.
The second applied to any other unit whose replies were alike, and cut the board's outage to 8 s. It gave a slow unit's polls wrong answers, and no variant for polls was safe: see [bug 397](397-slow-unit-taken-for-deaf.md).
We didn't forget a unit that stays silent through the takeover, since a stalled one does that too.
A probe made of the unit's own poll proves nothing, since its reply is just like the one that may be owed. A part of that poll is tried already, and these units have none of another size.

The rule of prompt replies was judged on 40,000 seeds for each row, in the line's model. All but the last two have runs of up to 13 slow or missed requests, at a steady or a random pace. The table counts the seeds with a wrong answer.

| the unit | before | after | before, with takeovers | after, with takeovers |
| --- | --- | --- | --- | --- |
| is ordinary | 0 | 0 | 67 | 58 |
| answers reads of one size | 11 | 8 | 12 | 8 |
| does so, and ignores the usual probe | 7 | 7 | 9 | 7 |
| only takes writes | 2 | 0 | 3 | 3 |
| is that of the suite's seeds, with calm spells | | | 0 | 0 |
| is that of the suite's seeds, with stalls in a row | | | 3 | 3 |

The counts of "after" include the fix of bug 399. They fall by chance, as the requests come at other times, so they show only that the rule adds few or none.

## In 0.7.0
A lost frame now costs such a unit its answers until it is declared, since no silence ends its debt. Its polls are backed off, so the other units keep about 93% of their writes or more. See [A line that never guesses](../a-line-never-guesses.md).

`one_lost_poll_of_a_board…` passes since the fix of [bug 2322](2322-one-lost-frame-darkens-a-sensor.md), and is no longer expected to fail.
