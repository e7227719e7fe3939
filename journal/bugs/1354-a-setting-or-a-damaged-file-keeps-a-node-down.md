# 1354: a setting or a damaged file keeps a node down

## Found by
A model that had written none of the product, on commit 53f97479.

## How it showed
A mistyped `bind` passed, and the node never restarted. New peer ports stopped the cell during the restarts. One damaged byte in a revision kept a node down, with an error that blamed another file.

## Cause
The rehearsal tried the old addresses. Peers dialled the new port before it was open. A node fell back on the revision before, which its own memory of revocations refused.

## Fix
The rehearsal binds the new addresses. A node opens a new peer port at once, beside the old one. It fetches a damaged revision by the hash in the file's name, or else asks for a new bundle.

A node keeps `roster`, `known-keys` and `released` twice, and reads the spare if the file is damaged. Damage to both still stops it, with a message that names the cure.

A change of `fence` isn't rehearsed. A change of all of a cell's admin ports at once is refused, since `apply` dials the new ones.

## Test
`a_bind_that_a_node_could_not_restart_on_is_refused`, `new_peer_ports_are_open_before_the_restarts` and `a_damaged_revocation_is_fetched_again_or_its_cure_is_named` were seen to fail on the program of 0.5.0, and to pass with the fix.
`a_node_whose_roster_is_damaged_comes_back_by_itself` and `a_node_with_damaged_small_files_starts_and_has_forgotten_nothing` cover the spares.

## Cost
The old peer port stays open until the restart. Each change of the three files takes a second flush.

## Attempts
Starting without one of the three files would drop a guard against a second chain or a revived key, and a lone node has no peer to ask. A second model found that an emptied `released` passed for one without releases, so an empty file now yields to its spare. Damage that leaves other valid text goes unnoticed.

The first rehearsal passed any address of the machine. A second model showed that one which isn't the node's `host` strands it too, and that is now refused.
That check first refused a right `bind` on Debian, which maps a machine's own name to 127.0.1.1.
