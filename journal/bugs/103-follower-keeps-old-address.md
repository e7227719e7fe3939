# 103: after a failover, writes go to another device at the controller's former address

## Found by
A model that had written none of the product, on commit 49e09ef.

## How it showed
A controller's name came to stand for a new address, and another device got the old one. After a planned stop, all 10
writes went to that device, and were confirmed and logged as the oven's.

## Cause
A name was looked up again only when connecting failed, and a follower connects to nothing.

## Fix
Every node looks each name up every 3 s, whatever its role, and each dial takes the latest answer. An address that is
still among a name's several is kept.

## Test
`follower_keeps_old_address` in `tools/faults/cases`.

## Cost
One query for each name and node every 3 s. A failover within 4 s of such a change, or while the name server is down,
can still use the old address.

## Attempts
The first book of names, for bug 69, refreshed once a minute, and so kept this bug for that long. Waiting for a fresh
answer at each dial would put the name server on the path of every failover.
