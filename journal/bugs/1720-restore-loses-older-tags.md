# 1720: restored nodes lack the older revisions and their tags

## Found by
A model that had written none of the product, on real nodes.

## How it showed
A plant logged a write under its first revision, took a second one, and was archived. All three nodes were then restored from that archive. A search through the nodes lacked the first revision, and so the tags of that write.

## Cause
A restore copies only a cell's history, and a bundle brings only the revision in force. A node asks its peers for earlier revisions, but never the archive, which has them in `.revisions`.

## Fix
A node with the setting `archive` copies from there each revision that its own follows, and each that one of those follows. The second part matters after a restore with an old key folder, whose next revision names only the last of the lost ones. `qgate revisions` notes how many the nodes lack.

## Test
`nodes_that_are_all_restored_copy_the_earlier_revisions_from_the_archive` and `so_they_do_behind_a_revision_that_the_key_folder_had_lost`, in `crates/qgate/tests/node/earlier_revisions.rs`.

## Cost
A node that lacks a revision lists the archive's, at pauses that double from 2 s to ten minutes.

## Attempts
It was first taken for a regression, since `log` had just lost a look at the key folder's own revisions. That look had been added two commits before, and no release had it. It would have served neither the console nor an auditor's computer.
