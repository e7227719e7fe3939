# 1397: false alarms of a full disk and of an IPv6 address, and repeated series

## Found by
A model that had written none of the product, on the released program.

## How it showed
One file of 500 MiB made an empty disk "full in under 2 days". An IPv6 address that was set up by the manual warned for good. A gateway with two ports repeated two series.

## Cause
The forecast went by its first and last samples. Each node that lacked the address reported that. The series were made for each controller.

## Fix
The forecast takes the lower of the net rate and the median of five stretches. The warning shows only while nobody holds the address. Each address has its series once.

## Test
`a_short_or_flat_record_gives_no_forecast` and `a_gateway_with_two_ports_repeats_no_series`. The warning rests on the tester's script.

## Cost
A new trend shows only once it has lasted for over two fifths of the record, which is at most a day long. The alerts on the free share are unchanged.

## Attempts
The median of single minutes was weighed. A quiet node's history grows in lumps, so it would never give a forecast.
