# 1345: a change of signer strands nodes

## Found by
A model that had written none of the product, on commit 53f97479.

## How it showed
After the cure for a tamper alarm, no node would start. A replaced machine refused its new bundle, a dark hall could never be brought up to date, and two rivals couldn't be joined.

## Cause
A revision had one signature, chosen by its parent. The revisions that led to that signer were overwritten in the key folder, absent from bundles, and sought on only one node.

## Fix
A revision bears a signature of each of its signer's secrets, and travels with the steps that lead to its signer. [The design](../revision-format-2.md) has the rules.

## Test
`the_cure_for_a_tamper_alarm_works_in_three_revisions_that_no_node_takes`, `a_bundle_or_an_offer_leads_a_node_through_two_new_administrators` and `rivals_are_joined_although_one_has_replaced_the_signer_of_the_other`, in `crates/qgate/tests/node/administrators/mod.rs`, were seen to fail on the program of 0.5.0, and to pass with the fix.

## Cost
Nodes of 0.5.0 can't read the new format. A node that catches up no longer runs each revision in between.
