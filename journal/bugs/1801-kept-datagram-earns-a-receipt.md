# 1801: a `run_once` datagram that a cut had kept earned a receipt

## Found by
A model that had written none of the product, on real processes. 0.5.0 has it too.

## How it showed
A dose waited 1 s for ARP after a cut of 0.25 s, and ran after its station had given it up. The next scan's poll came 150 ms later, and the retry behind that ran too.

## Cause
Any different request within 300 ms of the dose's arrival proved that its answer had been read. But nothing dates a datagram.

## Fix
The dose was sent after the request before it, so its station's timeout is counted from that.

## Test
`and_only_if_the_request_before_it_shows_that_no_cut_has_kept_it`, and the finder's script.

## Cost
A UDP station must send a request before such a command and another after it, within `station_timeout_ms` of each other. Otherwise the same command gets silence for a minute.

## Attempts
None failed.
