# 147: a one-way cut goes unnoticed if the station writes late in it

## Found by
A model that was asked to break the first fixes of addresses and names, and had written none of them.

## How it showed
Nothing reached a station for 3.6 s. It began to write after 2.2 s, and the commands that its TCP held back ran
afterwards.

## Cause
New bytes restarted the count of silence, though the station had just missed two probes.

## Fix
Once a station has missed a probe, only an acknowledgement shows that it is in reach.

## Test
`late_write_hides_one_way_cut` in `tools/faults/cases`.

## Cost
None.

## Attempts
None failed.
