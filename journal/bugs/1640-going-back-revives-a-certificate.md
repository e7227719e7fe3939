# 1640: going back revives a revoked certificate

## Found by
A model that tested the operator's tools on real processes.

## How it showed
A plant revoked a certificate, switched TLS off, and later went back to the files from before the revocation. Each `apply` succeeded, and the certificate wrote again.

## Cause
`apply` compared `station_ca` only with that of the newest revisions.

## Fix
When a change adds an authority, `apply` compares that one's lists with every earlier revision that the key folder or the nodes have.

## Test
`an_authority_that_comes_back_brings_no_revoked_certificate_along`.

## Cost
Such a change reads all revisions once.

## Attempts
The tester proposed the newest revision that has a `station_ca`. That would miss an authority which left while another stayed.

The first fix compared all authorities then, so a revocation that a plant had undone under 0.5.0 blocked the addition of any other. A second model found that.
