# 553: a retrofit kept a controller off the network if it checked for a duplicate address

## Found by
A model that had written none of the product, on commit ba558648, with a mock controller.

## How it showed
When its cable was moved to the isolated switch, all three of the controller's checks found a conflict, and none of 5 writes was answered.

## Cause
Until the controller has answered there, each node asks for it once a second, from 0.0.0.0. By RFC 5227, a host that is probing for its own address takes such a packet for a rival's probe.
The nodes asked in the same way on the stations' network.

## Fix
In a retrofit, those questions come from the interface's own address. An interface with none in the controller's subnet still uses 0.0.0.0, since a host may ignore a sender to which it has no route.

## Test
`a_retrofit_sends_nothing_that_a_controller_s_check_of_its_address_takes_for_a_rival`.

## Cost
The controller's ARP cache learns the nodes' own addresses a little sooner.
