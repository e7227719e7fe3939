# 1353: `apply` says other than it does

## Found by
A model that had written none of the product, on commit 53f97479.

## How it showed
It skipped its rehearsal after `--hall`, and missed the nodes of a removed cell. It exited with 2 after a change, kept a refused file's roster, and made needless revisions.

## Cause
It rehearsed only new revisions, took a hall's nodes from the new file, and wrote the roster first and the revision last. The roster's counter rose for what it had only learnt.

## Fix
It rehearses whenever some node lacks the revision, and counts the cells that a running revision has in the hall. It works in a draft, which starts from the newest revision's roster. It stores the revision before the first offer, and turns a later failure into exit status 1.

## Test
The first five tests in `crates/qgate/tests/node/rehearsals.rs` were seen to fail on the program of 0.5.0, and to pass with the fix. The one of the unwritable folder blocks a path that 0.5.0 didn't use, so the tester's script with a full disk is the better evidence there.

## Cost
`apply` needs a temporary folder. While one node refuses a revision, bringing it to others takes `--force` each time.
