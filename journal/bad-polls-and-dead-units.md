# Bad polls and dead units

## The problem
By cable, a station's mistake costs that station. Through the gate all share one connection, so a poll on which the device closes dropped other stations' writes (bug 2803). And a dead unit's skipped polls got silence, which kept a screen from the live units (2804).

## A poll that ends the connection

| option | verdict |
| --- | --- |
| Give it a connection of its own | Exact, but the device may have no slot, or close the writer's for it. Not built. |
| Blame it the first time | A restart under a sound poll would blind its screen. |
| **Blame it the second time, if the unit has answered something else between** | Chosen, since ignored polls have that rule already. If nothing else gets its turn, the line sends the probe. |

The usual first pause is four timeouts, which would lose a write every few seconds. So once a station has written, it is 32 s. Nothing is sent behind such a poll while it is under suspicion.
The writer lost 2 writes in 20 s, against 8 before and none by cable. Each further try can cost one more.

## A dead unit
Real mbusd had four units, one of them off, and took 2.04 s to give exception 11. A screen polled all four, and a station wrote once a second. Both were pymodbus.

| path | reads of a live unit in a minute | failed writes | slowest write |
| --- | --- | --- | --- |
| Cable | 27 | 0 | 1.35 to 1.38 s |
| Before, with `deadline_ms = 250` | 5 | 3 | 12 s |
| Exception 11 for skipped polls | 48 | 1 | 12 s |
| That, and the settings that `doctor --write` gives | 55 | 0 | 1.87 s |
| That, and the try just after a write | 55 to 57 | 0 | 1.33 to 1.35 s in five runs, and 1.73 s in one |

We expected the fourth row to match the cable. But by cable the screen's next poll follows the delayed write, so the write after that comes a whole second into the wait. The gate's rare tries came at any moment, and a write could wait out all of one.
So while stations write, the line repeats the skipped poll itself, 100 ms after a write. A download's next write comes sooner than that. The first two tries are the station's own, at whatever moment it asks.

Never skipping a unit whose wait fits the deadline would have been simpler, and just like a cable. But the screen would get half as many reads.

With a deadline under the gateway's wait, a write behind one of those first two tries is dropped. Sending it at once would have it run seconds late, so only the longer deadline cures that.
