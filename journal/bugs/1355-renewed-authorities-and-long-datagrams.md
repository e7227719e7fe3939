# 1355: a renewed authority's stations are refused, and long datagrams aren't passed

## Found by
A model that had written none of the product, on the released program.

## How it showed
A successor with its predecessor's name got that one's list of revocations, whose signature then failed. And no passed datagram of over 1,472 bytes arrived or was counted.

## Cause
Lists went by names. And a routing rule with a port matches no IP fragment.

## Fix
The first went with [bug 1346](1346-a-recoded-name-revokes-nothing.md). The second is open.

## Test
`a_list_revokes_for_the_key_that_signed_it_whatever_its_name`. The case `long_datagram_is_not_passed` is expected to show its fault.

## Cost
None beyond that of bug 1346.

## Attempts
None was built for the second. A rule without a port would deliver the fragments, but would also open each of the machine's own UDP services at that address.
