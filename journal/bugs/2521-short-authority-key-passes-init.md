# 2521: `init` takes an authority whose RSA key is too short

## Found by
A model that staged cases from public reports against 0.6.0.

## How it showed
`init` took a `station_ca` with a key of 1,024 bits, and the nodes then refused all of its stations.

## Cause
The check asked the TLS library to verify an empty signature, and took "wrong signature" to mean that the key was usable. The library says the same of a key of the wrong size.

## Fix
An RSA key must also have 2,048 to 8,192 bits. A revision that already has such a file still loads.

## Test
`a_list_that_would_be_passed_over_is_refused` has such an authority.
