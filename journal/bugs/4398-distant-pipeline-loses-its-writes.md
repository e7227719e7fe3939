# 4398: a pipeline that is 130 ms away loses its writes at the default timeout

## Found by
A model that reviewed the fixes of 4015, 4031 and 4032, on real processes.

## How it showed
With one write each 20 ms and a round trip of 160 ms, 135 to 144 of 150 were dropped. None were at 100 ms, or on 0.7.0. In our runs the first three connections lost them and later ones didn't, and we don't know why.

## Cause
By reading: since 4015, a short segment is dated by the proof before it. So a busy connection's proof is a round trip older than it was.

## Fix
It is open. The manual already asks for a longer `station_timeout_ms` at that distance, and undoing 4015 would run abandoned commands.

## Tests
`distant_pipeline_loses_its_writes` is expected to fail.
