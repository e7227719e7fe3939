# 1101: a node without the chain's revision passes logged reads as polls

## Found by
A model that restored a cell from its archive with the bundles of an earlier revision. No released version has the bug.

## How it showed
Writes were dropped as `revised`, as they should be. Three reads of a range that the lost revision has in `logged_reads` reached the controller, and none was logged.

## Cause
The check of a poll against the chain's revision said "no write" where it had no rules.

## Fix
Without those rules a node passes no poll. [switching-revisions.md](../switching-revisions.md) has the options.
`a_chain_whose_revision_is_lost_takes_no_request_until_an_administrator_goes_on` fails without the fix.
