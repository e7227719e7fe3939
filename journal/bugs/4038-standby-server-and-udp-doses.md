# 4038: a standby server's retry runs again, and a UDP station can't repeat a dose

Both are open, and stay as stated limits.

## Found by
Models that had written none of the product, on real processes of 0.7.0.

## A standby server's retry
Two hosts are one `[[station]]`. The first gives a dose and gets no answer, and the standby retries it. It runs twice, since commands are compared by their host.

| history | what the gate sees | the right action |
| --- | --- | --- |
| The standby retries the first server's dose. | An unsettled dose from one host, and the same bytes from another | Drop it. |
| Two servers each mean a dose, and the first has yet to earn its receipt or has lost its answer. | The same | Run it. |

**The attempt:** a prototype compared commands by their station's name. That stopped the double run. But when two healthy hosts of one station gave the same dose at the same moments, it dropped 10 of 40, and after any lost answer it would hold back every host of the station for a minute. A station often stands for a whole subnet of screens. It also changes the digests in the chain's summary.
An opt-in setting that names a pair of servers would do, at the price of a format step. We didn't build it, since this round adds no features.

## Quick repeats over UDP
0.7.0 took a prompt next datagram for a receipt. One pause ended that for good, which was this find. Worse, a station that was a reply behind passed the same test, and ran its dose twice (4030).

| history | what the gate sees | the right action |
| --- | --- | --- |
| The station reads the answer, polls on, and gives the dose again. | A dose, further polls, and the same dose | Run it. |
| It reads an older reply that the network had kept, fails, polls on, and retries. | The same | Drop it. |

A second dose is the worse error, so no datagram earns a receipt at such an address. `status` names the station.

## Tests
`standby_server_runs_a_dose_again` and `udp_station_cannot_repeat_a_dose` are expected to fail. `hosts_of_one_station_dose_together` passes, and would fail under the attempt.
