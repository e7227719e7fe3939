# 260: a new command got a lost write's answer

## Found by
The seeded simulator's `OnlyResendsAbsorbed`, in seed 71010733 at commit 0eef889. A model traced it.

## How it showed
A station whose ids come round sent a write behind a poll, which makes it a new command. The leader dropped it as `duplicate`. The station's next write
with that id and those bytes was not carried out, and got the answer of a write whose node had been lost.

## Cause
For a deadline after a resend has raced its original, the leader drops each write of that host that has a twin from another node, since a pipeline may follow.
It can't see where in its connection a frame stood. The node of arrival can, but it took every such drop for a first try of a resend.

## Fix
The node of arrival remembers a dropped frame only if its connection had carried nothing but possible resends before it.

## Test
`new_command_that_the_leader_dropped_beside_a_race_gets_no_answer_when_it_is_repeated` in the simulator's `lapses.rs` failed before the fix, and passes with it.

## Cost
None. The first frame is still dropped, in silence.

## Attempts
Narrowing the leader's rule would need each write's place in its connection on the wire. The drop is a timeout and no wrong answer, so that rule stays.
