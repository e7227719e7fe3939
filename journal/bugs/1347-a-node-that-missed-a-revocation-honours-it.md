# 1347: a node that missed a revocation honours the old credential

## Found by
A model that had written none of the product, on commit 53f97479.

## How it showed
A spare that was down during `apply` never fetched the revision, and went on accepting a revoked token. Any node did so for a moment after its start.

## Cause
A node asked only its peers, and only once it was serving.

## Fix
A node asks its peers before it takes any token. It also visits the plant's other nodes in turn, and takes their newest revision that is no trial.

A node that can't run a rightly signed revision still takes its keys, tokens and `station_ca`. That needs no disk and no new port. The node then stores the revision twice, as `revisions/heeded`, and takes its revocations up at each start, before it opens a port. It doesn't start if both copies are damaged, and removes them once it runs a revision that has overtaken that one.
A revision that comes by bundle and reload is heeded in the same way. A node also names the one that it heeds to the others, which take only its keys and tokens.

Since 0.7.0, [a credential that can't be shown to be current reads only the state](../current-credentials.md). That covers a node that is alone, one that runs a rival, and one whose disk forgot a revocation.

**An assumption remains.** Such a node still takes `release`. Its peers are dead, and the night shift must release the cell. Or they are alive and have revoked that token, and the node hears the same silence.
For the same reason it takes `apply`, and answers the polls of a revoked certificate. A node that runs a rival doesn't take the other side's revocations, since a thief's rival could then lock the true administrators out. Two nodes that have both missed a revocation vouch for each other.

## Test
`a_node_that_missed_a_revocation_asks_its_peers_before_it_takes_any_token` was seen to fail on the program of 0.5.0, and to pass with the fix. `nodes_that_slept_through_a_change_of_administrator_catch_up` and `a_dark_hall_fetches_a_revocation_from_behind_another_halls_trial` cover the visits.
`a_node_that_cannot_run_a_revocation_answers_no_poll_of_that_certificate` and `a_node_that_cannot_run_a_revision_ends_the_tokens_and_keys_that_it_ends` cover a refused revision. `a_restart_does_not_undo_a_revocation_that_no_node_could_run` used to be expected to fail. So did `a_node_that_starts_alone_takes_a_token_only_for_its_state_and_a_release`, `a_node_that_runs_a_rival_refuses_a_token_that_its_peers_have_revoked` and `a_lone_node_that_could_not_store_a_revocation_does_not_undo_it_by_a_restart`. They demanded that the node call the token revoked, which it can't know, and now demand that it refuse the request.
`a_node_that_was_down_takes_the_revocation_that_its_peers_could_not_run`, `so_does_one_that_was_paused`, `a_bundle_that_a_node_cannot_run_still_ends_its_tokens` and `a_node_that_has_lost_both_copies_of_a_revocation_does_not_start_without_it` were each seen to fail on commit 1d70ba0d. A fourth model had found the first and the third of those ways.

## Cost
Tokens wait up to 1.5 s after a start if a peer is silent. Each node makes one more connection every 10 s, and asks each peer how it stands as often.

## Attempts
Visits first looked only at the revision that the other node ran, so a trial hid the revocation before it. A second model found that.
Adding `station_ca` to what two nodes compare for a controller would stop those polls, and with them every sound station of that node. That was not built.

A node first took the credentials of any signed revision that it refused. A second model showed that this included one which it refused for reviving a token or a certificate. Those checks now apply here too, which `a_revision_that_is_refused_for_reviving_a_token_does_not_revive_it` covers.
It then showed a colleague's revision undoing a revocation that no node could run, and such a node refusing the signatures of its peers' new keys. Both are mended. Nothing was stored at first, on the wrong guess that a starting node could always ask its peers. They offer only what they run. The stored revision stays off the shelf and out of `known-keys`, since either would keep the node from starting on its own revision.
That repair let a reload forget a plant's first revision, which a third model found. `a_reload_does_not_undo_the_revocation_in_a_first_revision_that_no_node_could_run` covers it.
A node could have tried to run the revision that its peers only heed. That would put in force one of which `apply` may have said that nothing changed, so it only heeds it too.
