# 75: the archiver fails on a full disk, and leaves files that others cannot use

## Found by
A model that had written none of the product, on commit 49e09ef.

## How it showed
With no block free, `--keep-days` freed nothing. Run as root with umask 027, it left a `released` that stopped the nodes. In a shared place, the first node's folder shut out the other two.

## Cause
A release wrote its mark before it deleted anything, and new files took the caller's owner and umask.

## Fix
If the mark finds no room, the checked segment is deleted first. A new file or folder takes the owner and group of the folder that holds it, as far as the caller may give them,
and is opened to that group. A node rewrites a `released` that it may not read.

That first fix failed on ext4. The archiver still had the segment open, so deleting it freed nothing, and the test on tmpfs had passed on the room of the file of heads alone.
The archiver now closes its segments first. A model then found that a node died again on the 2 MiB that one small segment had freed, so the command warns if under 100 MiB are free.

## Test
`root_frees_a_full_disk_and_leaves_files_that_their_users_can_read`, in the audit tests. It fills ext4, and starts the node afterwards.

## Cost
On a full disk, a crash between the two steps looks like a missing segment, which the node fetches again from a peer that has it.

## Attempts
Changing the unit's umask would have helped neither a run by hand nor a share without a set-group-id bit.
