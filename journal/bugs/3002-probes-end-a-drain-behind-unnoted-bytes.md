# 3002: probes show a station empty while its window is still full

## Found by
The simulator's `--keep` seed 951029339, before the release.

## How it showed
After its holder's pause, a write ran 209 ms after it was sent. Its station had given it up after 106 ms.

## Cause
The node had read the station's bytes, but had not noted them yet. So the filter lowered its probes' acknowledgements, and the station sent nothing more. Two such rounds looked quiet, and ended the drain.

## Fix
A round counts only if all that has been read is also noted.

## Test
`no_probe_shows_a_station_empty_while_its_bytes_are_unnoted`. Other changes had moved the seed by then.
