# A cut-off follower's polls crossed with the leader's

## Found by
A model that tested 49e09ef.

## How it showed
A gateway passed each reply to all its connections. With one follower cut off from its peers, a fifth of all polls had another screen's value, on the leader too.

## Cause
A node without a leader polled over a connection of its own, whether or not replies had ids. Followers that tried the path could also send probes.

## Fix
Without ids, only the leader sends requests. It also sends nothing once its last lease has been over for half of `timeout_ms`.

## Test
`a_node_without_a_leader_polls_only_the_controllers_whose_replies_have_ids` in `qgate/tests/node/dialects.rs`, and `a_node_that_does_not_lead_sends_no_read_of_its_own_without_ids` in `device-io/tests/line/model/late_replies.rs`.

## Cost
Such a controller gets no polls while its cell has no quorum, or through a node that is cut off. Writes that a leader still has queued when it loses the lead are dropped.

## Attempts
The first fix asked only whether the node led. In 80 pauses of real leaders, one woke and sent a probe before it had heard of its successor.
`a_leader_that_wakes_from_a_pause_sends_nothing_until_it_has_heard_from_a_peer` shows that. A pause that falls between that check and the `send` still lets one request through.

A former leader could at first still finish its writes. Once, on a crowded machine, such a line gave a write an exception that wasn't its own. The likely source was the
successor's probe, which that mock answers with a write's function code, but 32 further runs didn't show it again.
