# The archive as the backup

A quiet cell took a week or more to fill a segment, and had nothing in the archive until then. Nothing said how to restore a cell.

| option | why not, or why |
| --- | --- |
| Close a segment early | Nodes cut by index alone, which is what lets them share an archive and repair each other. |
| Upload the growing segment each day | A bucket with Object Lock keeps every version: up to 3 GB a year for a cell that logs 18 MB. |
| Back up data folders | A copy of a running node's folder isn't consistent, and three old copies would go on with no record of the loss. |
| Parts that start at the last block (chosen) | They need only list, get and put. Each repeats at most one block. |

Parts can't be deleted, so they double a segment's room. A cell that fills a segment in 12 hours therefore gets none, apart from its first.
A reader picks the fewest parts that join up, and reports any that lie beyond a gap. The next run fills the gap.

Restoring needed no command. A history without a tail was already rebuilt from its last segment, and now takes the parts too.
A folder with history and no checkpoint counts as damaged, so the cell waits for `accept-loss`, and the chain records the loss.

The nodes can't tell whether a feed delivers, since one whose receiver is down asks as often as a healthy one. So the feed and the witness
write the time of their last good round to a file for node_exporter, and open no port.

## What the archiver checks first
It compares hashes with the archive at the end of the shorter of the two, and adds nothing if they differ. After an accepted loss the archive may be the only copy of the lost records.

A share that isn't mounted looks like an empty archive. A marker in the archive would need a command to make it, and every existing archive lacks one. So the node's folder
remembers each place that it has used, in a file's name, which takes no block on a full disk. The very first run can't tell, so it may copy into a bare mount point.
Deleting needs more: a mount right on the folder, or [a file that an operator has made there](bugs/016-archive-hides-or-deletes-history.md).

Reading every archived segment in each hourly run would take days on a busy plant. Each run reads the parts and four segments of each cell, chosen by the hour.
