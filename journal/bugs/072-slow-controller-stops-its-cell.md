# 72: one slow controller's deadline stops its whole cell

## Found by
A model that had written none of the product, on commit 49e09ef.

## How it showed
A cell had an ordinary controller, and one with a deadline of 3 or 8 s. The ordinary one took no write for 2.5 to 7.9 s after a planned stop, a restart or a pause of the leader, or a power cut.

## Cause
A new leader left the source address to the old one for as long as any controller had an unexpired write, though every controller needs that address.
After a power cut, each open write was also given the cell's longest deadline. The fix of layouts has since given it its own.

## Fix
- A new leader waits for the old one only as long as the requests of the other controllers can bear, which is half of their deadline.
- That would cost the slow controller its queue at each handover. So while a controller with a longer deadline than another has a write open, a cell with a source address puts off any handover that can wait. A leader that is leaving waits for up to 2.5 s.

## Test
The fault cases `handover_waits_for_slow_neighbour` and `restart_stops_cell`, and `a_slow_write_puts_off_only_a_handover_that_can_wait`.

## Cost
A planned stop may take 2.5 s longer. Writes that a slow controller still has queued then are lost, and it is held until they expire. A cell whose slow controller is never idle keeps its leader, wherever the stations are.

## Attempts
None failed. We did not let the new leader use its own address meanwhile, since the chain promises that every write comes from the source address.
