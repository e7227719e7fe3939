# The baseline

The baseline is commit `d6398623473a05073634961677ca5e07b0778128`, the first commit that ran a hall's flood for
60 s without a drop. The figures are from its parent, which differs only by the README, on an idle 32-core virtual
machine (AMD EPYC). Zipf 0.3, controllers at 50-150 µs, flush p50 about 0.11 ms, no fence (loopback).

| run | result |
| --- | --- |
| A hall's flood, 60 s | 997,095 writes, none lost, clean verdict. p50 2.01 ms, p99.9 8.00 ms. 4.62 cores, 151 MiB in all. 7 cells changed leader once. |
| The same for 4 s, three times | Two lost nothing. One lost 1,371, and its verdict wasn't clean: its slowest write arrived 52.7 ms after the station's send. The details weren't kept. |
| Leader killed, 5 times | Clean. Stations on other nodes lost a median of 103 writes in its cells, and 265 at worst. |
| Leader paused for 300 ms, 5 times | Clean. A median of 24, and 711 at worst. |

## The commit before it that failed
With one event loop that woke for every socket, the same flood lost 4% of its writes (40,904 of 997,095) at 3.58 cores.
We had estimated 20 µs a request and measured 43, two thirds of it in the kernel. A controller that takes one request at a
time gets one per turn of the loop, so long turns starved the busiest. Two loops lost nothing but took 6.2 cores, and four
took 9.0: each loop fills its core with small turns. Turning on a tick brought two loops down to 4.6.
