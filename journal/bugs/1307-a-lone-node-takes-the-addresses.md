# 1307: a node that is cut from its peers takes their floating addresses

## Found by
A model that had written none of the product, on the released program.

## How it showed
As [bug 439](439-lone-follower-takes-address.md), which had been left open.

## Cause
Silence from both peers was taken for their death.

## Fix
[A node that hears no peer draws no station.](../a-lone-node-draws-no-station.md)

## Test
The case `lone_node_draws_stations` counts its offers: 19 and 13 before, and none after. `lone_follower_takes_address` is now sound.
Two tests demanded that the last node take the address. They now demand that it doesn't, and that polls go on at its own address, or once a second node is back.

## Cost
Screens at a floating address stop when two nodes are down, unless the last node held it and they keep their connections.

## Attempts
The first form reported a mute holder as holding nothing. It then closed its passed ports, and no longer counted the attempts that it refused. An existing test caught that.
