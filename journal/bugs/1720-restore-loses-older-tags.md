# 1720: restored nodes lack the older revisions and their tags

## Found by
A model that had written none of the product, on real nodes.

## How it showed
A plant logged a write under its first revision, took a second one, and was archived. All three nodes were then restored from that archive. A search through the nodes lacked the first revision, and so the tags of that write.

## Cause
A restore copies only a cell's history, and a bundle brings only the revision in force. A node asks its peers for earlier revisions, but never the archive, which has them in `.revisions`.

## Fix
None has been tried. A node with the setting `archive` could copy from there each revision that its own follows, as it does from a peer.

## Test
There is none yet.
