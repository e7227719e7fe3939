# 2140: a lagging node denied names, and omitted a cell in silence

## Found by
A model that tried the console of 0.6.0 in a browser.

## How it showed
A node that couldn't run a revision said that the plant had no such controller, tag or station. If it reached no current node, its search left a new cell out, although it had refused that very revision.

## Cause
A refusal never looked at other nodes' revisions, and a search looked only at those that they ran.

## Fix
A refusal names a later revision, a search also goes by the one that its node heeds, and each answer names its own. [The decisions](../answers-of-a-lagging-node.md) have the options.

## Test
The first two tests in `crates/qgate/tests/node/lagging.rs`, and `tokens.mjs` for the page.
