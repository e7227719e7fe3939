# 2882: a second move of the lead ends a connection that was just carried

## Found by
A model that stopped leaders by plan on real nodes, under three writers and a reader.

## How it showed
The nodes had started some seconds before their controller was cabled. No write was lost, late or doubled, but some stops ended the controller's connection.

| the stops began | stops at which the device saw it end |
| --- | --- |
| About 40 s after the cabling | 11 of 24 |
| About 100 s after it | 0 of 16 |
| In a cell that had never lacked its controller | 0 of 16 |

A capture shows the successor adopt the connection, and reset it 0.6 ms later as the lead goes on to the third node.

## Cause
This is inferred from the code and those figures. A node that has led without reaching a controller reports that for a minute, unless it is served. As the successor it therefore seems to lack the controller, its followers make their trials, and it hands over.
It promises only a connection that it already serves, and this one is still being adopted.

## Fix
None. A successor could count the old leader's parked connection as a sign that it is served, or could promise one that it is adopting. Until then, wait a minute after a controller's outage before a planned stop.

## Test
None yet. On real processes it depends on which node is the successor, so it belongs in the simulator's `handover::controllers`.
