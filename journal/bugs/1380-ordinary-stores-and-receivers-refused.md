# 1380: ordinary stores and receivers are refused, or stick

## Found by
Two models that had written none of the product, with mocks of other stores.

## How it showed
A listing in Google's XML namespace couldn't be parsed. `prune` stuck for good on a store that answers 404 to the deletion of a missing object. A self-signed server got `CaUsedAsEndEntity`, with no cure.

## Cause
Each rested on what Amazon or rustls does.

## Fix
A listing's namespace is replaced before it is parsed, and a 404 completes a deletion. The feed and the archive name the cure for an authority's certificate on a server, and for one of version 1.

## Test
The mock in `tests/audit/bucket.rs` has both quirks in every test. `a_bare_close_is_a_receipt_only_from_a_receiver_that_keeps_an_empty_connection` has the self-signed server.

## Cost
None. A self-signed certificate with `CA:TRUE` is still refused.

## Attempts
Accepting it takes a verifier of our own in two TLS clients. One option to `openssl` does as much, so it wasn't built.
