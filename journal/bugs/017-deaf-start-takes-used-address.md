# 17: a node that starts behind a blocked switch port takes another host's address

## Found by
A model that had written none of the product, on commit 49e09ef.

## How it showed
Another device had a cell's floating address, so no node took it. One node restarted while its port had a carrier and
passed nothing for 2 s, as under spanning tree. It took the address, and about 450 writes for that device went to the
cell's controller and were confirmed.

## Cause
A speaker called an address free after three probes, whether or not anything could have answered. The rule that silence
counts only while other hosts are heard covered a known user's departure, but not the first probes.

## Fix
The first probes now begin only once the node has heard some host on that network. Until then it asks its witnesses
twice a second, and sends one probe in the routine turns, so that nodes with no witness there hear each other. After 3 s
`status` and `doctor` say that it hears nothing. The same holds after a carrier returns and after a release.

## Test
`a_node_that_starts_deaf_takes_no_address_until_it_has_heard_the_network`, in the address crate's `speakers/tests.rs`.

## Cost
One round trip at the start. A node that is alone on a silent network holds no address until some host sends an ARP
packet, as a station does when it tries to connect.

## Attempts
I first meant to repeat the three probes for as long as the node was deaf. With a hall's 168 addresses that is 2,800
packets a second, and a switch that inspects ARP would shut the port just as it opened.
`a_dead_holder_refuses_its_stations_and_answers_no_arp` held an address on a network where nothing ever spoke, which is
the bug. Its set-up now has a peer's machine, and its assertions are unchanged.
