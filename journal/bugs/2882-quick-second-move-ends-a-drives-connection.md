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
A node forgets its own failure when a leader promises it that controller's connection, since only a leader that is served can promise one. If the node then fails too, that counts anew.

## Test
`it_lasts_through_a_stop_soon_after_an_outage_of_the_controller`, in the simulator, which bears the cause out. It needs a pause of the successor, or the adoption always wins its race with the third node's trial. With that, 2 of 24 moments ended the connection after an outage, and none without one.
We didn't repeat the stops on real nodes.
