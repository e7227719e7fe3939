# 4070: the stations of a revoked authority still wrote

## Found by
A model that had not written the product, testing 9187eef8.

## How it showed
`apply` said that it revoked an authority, and that one's stations went on writing. Either an issuing authority two tiers below the root was listed for its own list's sake, or one had its root's name.

## Cause
Any listed certificate was trusted unless its direct parent was listed too, and a root was known by its two equal names.

## Fix
A root is a certificate that its own key has signed. Any other is trusted as it stands only if nothing else in the file may be above it. That leaves only renewals, those of the same issuer, and those that it has signed itself.

A root that is signed with SHA-1 or MD5 goes by its names, since no node can check that signature, and so none takes it as a link of a chain.
If no certificate is known to be the top, `apply` refuses the file. A node still runs a revision of 0.7.0 that has one, as 0.7.0 did, since it must start.

## Test
`a_revocation_ends_every_tier_below_it…` and `an_issuing_authority_stands_for_a_root_only…` in `trust.rs`.

## What it costs
An issuing authority of another company, listed beside the plant's own root, now needs its root in the file. If it has a list there, `init --check` can't tell it from the third tier of the plant's own root, and passes the file. So only the changelog says that its stations are shut out.

## Wrong guesses
We first took "issued by a certificate of this name" for "below it", and a root then counted as below an issuer that had its name. We also meant to drop such an authority only once another had revoked something, but its stations would then be locked out by an unrelated revocation.
