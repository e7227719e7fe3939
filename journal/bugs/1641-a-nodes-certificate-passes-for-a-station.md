# 1641: a node's certificate passes for a station's

## Found by
A model that tested the operator's tools on real processes.

## How it showed
After all the steps for a stolen disk, its `NODE.tls.pem` still wrote to a controller, as a station without a role. The node's new bundle had the same file.

## Cause
The manual's certificates allowed any use, and its steps for a stolen disk didn't name that file.

## Fix
A certificate without a role that names a node's host is refused as a station's. The manual's certificates now each have one use, and its steps replace and revoke the node's.

## Test
`a_nodes_own_certificate_is_no_stations`.

## Cost
A station on a node's own machine needs a role, if its certificate names that machine.

## Attempts
Mending the manual alone would have left the certificates that plants already have. No node can keep a thief from passing for it, since the stations make that check.
