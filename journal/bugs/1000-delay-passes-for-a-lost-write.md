# 1000: a delay passes for a lost write

## Found by
A model that traced each write of [the plant's flood on six nodes](../flood-on-a-slice.md). No released version has the bug.

## How it showed
After a stall of about 30 ms, a controller got no write for 300 to 700 ms. The log said "a request went unacknowledged", and the writes were dropped as `controller_busy`.
In one run, 228 of the 375 lost writes had that reason. Nothing wrong was logged or answered.

## Cause
A line asks the device's TCP what it has received, and took any empty segment for the answer to its latest question. A queue had kept the answer to an earlier one, which had been asked before the write was sent.
If the write's time was up by then, the line reset the connection. The next write then waits for `max_in_flight` + 2 reads, one after another, and that was 34 round trips.

## Fix
Such an answer ends the connection only once a ping that followed the request has been answered. A ping has a port of its own, so its answer can't be taken for an earlier one's.
Three runs before the fix had 18 of these resets, and the 15 runs after it had 8, on worse machines.

An old answer still counts as a lost request in `status`, and draws a copy.

## Test
`a_write_that_is_only_delayed_keeps_its_connection`.
