# 3082: a moment's silence during a stop shuts stations out

## Found by
A model that traced 817 writes without a connection, in a rolling restart of 380 cells.

## How it showed
Both peers took a stopping node for lost, for some milliseconds. Its stations then lost their connections, and couldn't connect for up to 1.5 s. It may also explain the 105 broken connections in [an earlier series](../levels.md#evidence), whose logs are gone.

## Cause
A holder that is leaving stops serving if no peer could take its address, or it would never be rid of its requests. It didn't serve again when the peers were back. All cells that still awaited [their turn](../a-stop-goes-cell-by-cell.md) also seemed to have nothing to hand over, and left at once.

## Fix
A peer counts as a taker until it has been silent for 250 ms, or its connection has broken.

## Test
`a_short_silence_of_a_node_that_stops_breaks_no_connection` broke 8 to 14 of 48 connections in each seed before the fix.
