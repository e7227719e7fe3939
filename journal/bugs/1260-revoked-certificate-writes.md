# 1260: a revoked certificate wrote through a node that lacked the revision

## Found by
The model that made [the check of 0.5.0](../check-of-0.5.0.md), in a run with random faults.

## How it showed
A certificate was revoked while one node was stopped. When that node started, the leader forwarded 2 of the certificate's writes in the 0.3 s before the node had fetched the revision.
With its peers' admin ports out of reach, 626 ran in 8 s. All of them follow the revoking `revision` event in the chain.

## Cause
The leader judges each write again by the chain's revision. But a write had only its certificate's name and role, so only the node of arrival could compare it with `station_ca`.

## Fix
Each proposal of a TLS write carries a *pedigree*: 8 bytes of a hash of the authority that vouched for the station, and of each certificate's issuer and serial number.
The leader looks those up in the chain's `station_ca`, and drops the write as `revised` if the authority is missing or a certificate is revoked. No record changes.

A node applies the same test to its own connections, so that it never keeps one whose writes the leader would always drop. Polls still follow each node's own revision.

## Test
`a_node_that_lacks_a_revision_runs_the_writes_of_just_the_certificates_that_it_admits` holds a real node back by occupying a port. The revision revokes one certificate and removes another's authority, and a third station must go on writing.
It fails without the fix. With the admin ports out of reach, 683 writes ran without it, and none with it.

## Cost
A write to the leader grows by one byte, or by 17 for a station whose certificate a root has signed. A station may send at most 16 certificates, and is refused if an unused one among them is revoked.
One that two authorities vouch for may have to connect again when one of them is removed.

## Attempts
Neither of these was built.

| option | why not |
| --- | --- |
| Drop the TLS writes of a node that says that it runs another `station_ca` | A write can wait for a leader while its node changes over, and would then pass. |
| Send the hash of `station_ca` with each write, and drop a mismatch | Each renewed list of revocations would cost all TLS stations some writes, and a node that can't run the revision all of them. |
