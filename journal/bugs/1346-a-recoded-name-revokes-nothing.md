# 1346: a list whose issuer's name is encoded anew revokes nothing

## Found by
Two models that had written none of the product, each by itself, on the released program.

## How it showed
A list with its issuer as a PrintableString was applied, for an authority that has a UTF8String. OpenSSL called the certificate revoked, and it wrote through all three nodes.

## Cause
The library and the leader's marks both compared the names' bytes, and an unknown status was allowed.

## Fix
A list belongs to the key that verifies it, and a certificate's mark is its issuer's key and its serial number. A list that no listed key verifies is refused.

## Test
`a_list_revokes_for_the_key_that_signed_it_whatever_its_name`, which also has two authorities of one name and an issuing authority.

## Cost
An issuing authority's list now needs that authority's certificate in the file. A handshake checks the station's chain once more than before, and no list's signature. That wasn't timed.

## Attempts
x509-parser's own check of signatures was passed over after reading it: it lacks P-521 and takes SHA-1, so it would disagree with the handshakes. [The design](../files-that-guard.md) has the options.
The first fix shut out the stations of an issuing authority at the upgrade, as that file tells.
