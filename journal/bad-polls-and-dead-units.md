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

## With the default timeout
The script still failed with `deadline_ms = 250` and the default `timeout_ms`, so we listed each slow request of four runs.

The line gave a poll up after 1 s, while mbusd waited for 2.04 s. It then sent the next write, which lay in the gateway, ran a second late, and timed out too. Its resends were held back, so the station failed after 12 s over a write that had run (bug 3160).

| option | verdict |
| --- | --- |
| A longer default `timeout_ms` for a gateway | One that gives no exception would hold its line three times as long for every lost frame. |
| After the timeout, send a read ahead of the next write | That read times out as well, and passes for an ignored probe. |
| **Wait for the gateway's exception** | Chosen. A poll gets half as long again as the last one took. Until one has come, a declared `gateway` gets three timeouts, but only once, and 3 s at most. |

A second change backs off after the first exception 11, if another unit's write has expired behind that poll. Doing so after every first exception would blind a screen for seconds after one lost frame. We did not measure the two changes apart.

| settings | runs | failed writes | slowest write | reads of a live unit |
| --- | --- | --- | --- | --- |
| `deadline_ms = 250`, before | 4 | 1 or 2 in each | 12 s | 39 to 49 |
| The same now | 4 | None in three runs, and 2 in one | 3.0 s, and 12 s in that one | 54 to 56 |
| Without `gateway = true` | 1 | 1 | 12 s | 50 |
| `deadline_ms = 2600` alone | 1 | None | 1.30 s | 53 |
| Doctor's settings, before | 4 | None | 1.33, 1.34, 1.50 and 2.06 s | 55 or 56 |
| The same now | 4 | None | 1.18 to 1.34 s | 54 to 56 |

The 12 s came when the write that was dropped was its connection's first, and pymodbus repeated it under the same id. The 2.06 s was a write just behind the very first poll of the dead unit. That is chance, and the slowest write of seven later runs by cable took 1.35 to 2.01 s.
With doctor's settings the whole script then passed five times of six, on an overloaded machine. The sixth had a write dropped as `leader_lost`.

## Why the script can't pass with a short deadline
Nothing shows that a unit is dead but a poll that holds the line for 2.04 s, and the script writes once a second. So one write always comes with over a second of that left.

| what the gate could do with it | why not |
| --- | --- |
| End the connection, so that the gateway gives up | mbusd doesn't read a connection while its request is on the line, by its source. |
| Send it behind the poll, as a cable does | The script would pass, and the write would run five deadlines late, after a station with the default timeout has given it up. |
| Answer it with an exception | The script would pass, since it looks only at the time. The write would still be lost. |
| Raise the deadline by itself | That is the plant's promise, and `doctor --write` offers it. |

So that write is dropped, and so is one at each later try, unless the writes are further apart than the gateway's wait (bug 3161).
