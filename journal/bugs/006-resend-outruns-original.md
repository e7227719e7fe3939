# A prompt resend outran its original

## Found by
A model that tested 49e09ef on real processes.

## How it showed
A follower was killed while the leader was held up for 15 ms. The station resent at once through the third node, and the command ran twice.

## Cause
Only the node of arrival screened, against a copy of the log that lacked the original.

## Fix
A proposal says how much of the log its frame was screened against, and the leader checks the rest. It also checks a write against the opening frames that arrived after it and were logged before it. The second of the pair is dropped as `duplicate`, in silence, and the station's next try gets the answer.

## Test
`resend_that_races_its_original_to_the_leader_is_carried_out_once`, and the planted bug `leader-seeks-no-twin`. `ResendsRunOnce` no longer excuses a prompt resend.

## Cost
Such a resend costs its station a timeout. If a host sends the same frame through two nodes within one trip over the link, one of them may be dropped on a healthy cell.

## Attempts
The leader can't keep the frame back, since a node's records enter the chain in order.
