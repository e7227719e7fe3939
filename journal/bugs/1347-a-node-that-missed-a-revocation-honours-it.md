# 1347: a node that missed a revocation honours the old credential

## Found by
A model that had written none of the product, on commit 53f97479.

## How it showed
A spare that was down during `apply` never fetched the revision, and went on accepting a revoked token. Any node did so for a moment after its start.

## Cause
A node asked only its peers, and only once it was serving.

## Fix
A node asks its peers before it takes any token. It also visits the plant's other nodes in turn, and takes their newest revision that is no trial.

**Still open:** a node that lacks the chain's revision answers the polls of a certificate that this revokes. The leader drops its writes. A node that reaches no other must go by what it has, and a spare does until its first visit succeeds.

## Test
`a_node_that_missed_a_revocation_asks_its_peers_before_it_takes_any_token` was seen to fail on the program of 0.5.0, and to pass with the fix. `nodes_that_slept_through_a_change_of_administrator_catch_up` and `a_dark_hall_fetches_a_revocation_from_behind_another_halls_trial` cover the visits.
`a_node_that_cannot_run_a_revocation_answers_no_poll_of_that_certificate` shows what is left.

## Cost
Tokens wait up to 1.5 s after a start if a peer is silent. Each node makes one more connection every 10 s.

## Attempts
Visits first looked only at the revision that the other node ran, so a trial hid the revocation before it. A second model found that.
Adding `station_ca` to what two nodes compare for a controller would stop those polls, and with them every sound station of that node. That was not built.
