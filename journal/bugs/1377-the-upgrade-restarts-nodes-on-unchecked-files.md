# 1377: the upgrade restarts nodes on files that nobody checked

## Found by
A model that had written none of the product, on commit 53f97479.

## How it showed
`init --check` objected to a column of the tags. The operator mended his copy, the check passed, and all three nodes exited on their own copies.

## Cause
The check read only the operator's files, and the manual handed them out after the restart.

## Fix
The check fails if a node of another version runs other files, or refuses to be asked. It names the nodes that are down, and those of 0.4.0, which don't say what they have. The manual brings the files to the nodes first.

## Test
`a_mended_file_must_reach_the_nodes_before_their_upgrade` tests the comparison, which is new code and so can't be run without the fix. The tester's script, with a real 0.4.0, passes on the printed step.
`the_check_before_an_upgrade_fails_if_the_nodes_refuse_to_be_asked` covers a wrong token.

## Cost
`init --check` asks the nodes, except on a node's own machine, whose service runs it before each reload.

## Attempts
The first check needed `admin.token`, and passed over any node that didn't answer. A second model showed that it then called the files sound without having asked anybody.
The next used `read.token`, and so failed between `key replace-read` and its `apply`.
