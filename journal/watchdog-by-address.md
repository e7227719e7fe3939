# A watchdog that goes by the address is declared

## The problem
Some drives stop when the address that commands them has sent nothing for a while. Through the gate all stations have one address, so a second host's requests kept such a drive running after its commander's loss ([bug 1311](bugs/1311-drive-outlives-its-station.md)). Over a cable it stopped in 0.9 s. [Hanging up](writers-are-not-ranked.md) doesn't help, since the next connection comes from the same address.

## Options
Only the last was built. The others fail by argument.

| option | verdict |
| --- | --- |
| Go on from a second source address after each hang-up | Two hang-ups within the watchdog's time bring the first address back. A device that takes writes only from one address would refuse all. And a takeover would have to end a connection from each. |
| A source address for each host | It is what a cable gives. But writes on several connections have no order, and each address must be reserved. |
| Refuse other hosts' writes until a commander is back | An operator's Stop would be refused for good. |
| Keep the device quiet after each hang-up | A commander that connects for each write, or that has lost its node, would stop its own drive. |
| **Keep the device quiet for `watchdog_ms`, once the commanding host has been silent for that long** | Chosen. |

The rule goes by the host and by time alone, as the device does. So it needs no word of a connection's end, and treats a hang, a power cut and a close alike. By the time that it refuses a request, the drive on a cable would have stopped.
It refuses requests as they arrive, so the commander's next one never waits behind them, and ends the silence at once.

## What it costs
The drive stops within twice its time, where a cable takes once. Other stations get no answer for that time and 250 ms more, once for each silence of the commander. An operator's Stop is dropped in that time too, at the end of which the drive stops anyway.
A new leader can't know whether a commander was lost with the old one. It allows 3 s for the roll calls, and then makes one such silence even if none was there. A device without the setting pays one test for each request.

## What is an assumption
Without the setting the drive still runs on. Two hosts write, and the first is lost.

| one history | the other |
| --- | --- |
| The device has such a watchdog, and must get nothing more from the gate's address. | It has none, takes writes only from that address, and must get the second host's. |

Until the harm is done, both send the gate the same bytes. An earlier model had held that changing the address is safe in both, and had overlooked the second device.

## A wrong guess
We first held back only writes. The case on real processes then still showed the fault, since the screen's polls fed the drive.
