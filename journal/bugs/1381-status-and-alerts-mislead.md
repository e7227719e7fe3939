# 1381: `status` and the alerts miss early denials, and give harmful advice

## Found by
A model that had written none of the product, on the released program.

## How it showed
Denials before a node's first scrape raised no alert. With old files, `release` said to switch off three sound nodes. The cure for a returned disk kept a folder that nothing reads. A controller that hung up on every request counted as up.

## Cause
`increase()` can't see a series' first value. `release` took its own failure to look a node up for a miss. The advice differed from the manual's.

## Fix
Each alert on a single event also looks at a young series. `release` refuses files that lack the cell's nodes. The advice is to copy the whole folder.

`qgate_controller_up` is absent on a new leader until the controller has answered it, or has failed. Its alert keeps the last value for 20 s, so that such a gap restarts no wait.

## Test
A test of the alert rules. The other two rest on the testers' scripts.
`a_new_leader_does_not_count_a_device_that_will_hang_up_as_up` was expected to fail. It now asks whether the line is untried, and a test of the metrics shows what follows from that.

## Cost
A controller that no station asks has no such series while it takes connections.

## Attempts
Having the line itself count as idle until an answer was weighed. `move` and `release` go by its connection, and would wait for ever in a quiet cell.
