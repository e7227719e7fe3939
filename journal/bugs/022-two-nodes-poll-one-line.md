# A cut-off follower's polls crossed with the leader's

## Found by
A model that tested 49e09ef.

## How it showed
A gateway passed each reply to all its connections. With one follower cut off from its peers, a fifth of all polls had another screen's value, on the leader too.

## Cause
A node without a leader polled over a connection of its own, whether or not replies had ids. Followers that tried the path could also send probes.

## Fix
Without ids, only the leader sends polls and probes.

## Test
`a_node_without_a_leader_polls_only_the_controllers_whose_replies_have_ids` in `qgate/tests/node/dialects.rs`, and `a_node_that_does_not_lead_sends_no_read_of_its_own_without_ids` in `device-io/tests/line/model/late_replies.rs`.

## Cost
Such a controller gets no polls while its cell has no quorum, or through a node that is cut off.

## Attempts
None failed.
