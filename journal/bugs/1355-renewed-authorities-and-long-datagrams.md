# 1355: a renewed authority's stations are refused, and long datagrams aren't passed

## Found by
A model that had written none of the product, on the released program.

## How it showed
A successor with its predecessor's name got that one's list of revocations, whose signature then failed. And no passed datagram of over 1,472 bytes arrived or was counted.

## Cause
Lists went by names. And a routing rule with a port matches no IP fragment.

## Fix
The first went with [bug 1346](1346-a-recoded-name-revokes-nothing.md). For the second, each address with a passed UDP port gets two rules behind those for ports. One discards UDP to any port, and the next delivers the UDP that is left, which is fragments. The kernel joins them and finds the socket.

## Test
`a_list_revokes_for_the_key_that_signed_it_whatever_its_name`. The case `long_datagram_is_not_passed` showed its fault before the fix. It also checks the rules' order after a new port and after another program's rule.

## Cost
A long datagram, or one to port 65535, can reach a service of the node's machine at such an address. Its sender could reach that at the machine's own address anyway.

## Attempts
One rule without a port would let the machine's own SNMP agent answer for the controller. Routing gives a fragment port 0, for which the kernel refuses a rule; a port's mask would do, but needs Linux 6.15. Connection tracking joins fragments before routing, but would track every Modbus packet too. Two more priorities would fix the rules' order, but the manual asks for only two to be left free.
