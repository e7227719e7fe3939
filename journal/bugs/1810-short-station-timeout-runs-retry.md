# 1810: with a short `station_timeout_ms`, a brief stall makes a `run_once` command run twice

Fixed in 0.7.0, as the last section says. The others describe 0.6.0.

## Found by
A model that had written none of the product, on real processes. The setting is newer than 0.5.0.

## How it showed
The station's timeout and the setting were 200 ms, and the device took 100 ms. A burst on the station's link delayed each dose by 115 ms, so its answer came too late, and the station sent it again. In two runs, 3 and 4 of 12 doses ran twice, and with 300 ms it was 3 of 12. None did with 500 ms, or with a stall of 250 ms.

## Cause
By reading: a receipt leaves two fifths of the timeout for the network, but probes can miss a stall of up to 150 ms. Two fifths cover that only from 375 ms on.

## Fix
The bug is open, and no fix has been tried. At least 150 ms could be left for the network, whatever the setting.

## Test
The case `short_timeout_runs_dose_twice` is expected to show it.

## In 0.7.0
The acknowledgement must come within the timeout of the write's proved earliest sending, so no share is left for the network.

The tests are the case and `the_station_s_timeout_counts_from_the_earliest_sending_whoever_took_the_time`.
