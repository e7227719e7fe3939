# 4074: `apply` takes a revision on which no node can start

## Found by
A model that tested the operator's tools, on real processes.

## How it showed
Nodes without `CAP_NET_RAW` took a revision that dropped `unprobed_hosts`, and all refused their next start. Nodes that came from 0.6.0 converted their folders, and then refused to run.

## Cause
The start and the rehearsal each had their own checks, and the start made most of its own after it had opened the folder.

## Fix
`supervisor/checks.rs` has one list. It covers privileges, files, the admin port's certificate and the ports, by the settings that a restart would bring. The start goes through it and raises the fence under the folder's lock, before it opens the store. A revision that is forced or fetched must pass the part without ports, or the node only heeds it.
Two rows of the changelog told operators to use a key that the old program refuses, and now say "after the upgrade".

## Test
The cases `apply_takes_a_revision_that_no_node_can_run` and `refused_start_opens_its_folder`.

## Cost
A rehearsal raises the fence, which stays up. A start tries the stations' ports beforehand only if it would convert the folder, since a port that is opened on trial could take a write and lose it.
