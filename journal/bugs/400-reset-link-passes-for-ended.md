# 400: A reset link passes for an ended process on the disk

## Found by
The seeded simulator, in seed 700088180 with `--scans`. A model traced it. It has not been shown on real processes.

## How it showed
A follower's link to its leader was reset for 2 ms under a write. The follower answered, and all three nodes crashed 6 ms later. A new command with the same id and bytes was confirmed, and never ran.

## Cause
A leader takes a reset link for the end of a process, and vouches that the answer never left. It took that back when it cleared the answer, but the disks still had it.

## Fix
The disk gets that proof only after it has stood for 250 ms. From then on a leader refuses to clear the answer, so it is kept for the retry.

## Test
`disk_does_not_vouch_for_an_answer_that_left_after_a_link_was_reset` in the simulator's `resends.rs`. Without the fix, one run confirms two commands.

## Cost
A resend gets silence if both other nodes crash within 250 ms of the loss. After a reset of over 250 ms, a station gets the answer only on its retry.

## Attempts
Refusing every such clearance would cost a station a timeout at each reset.
A gap of one flush is left. If a refusal is lost, the follower asks again and is cleared, and all three nodes would have to crash before their disks have that.
