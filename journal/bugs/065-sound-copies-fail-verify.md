# `verify` called sound copies tampered

## Found by
A model that tested the released program as separate processes, and had written none of it.

## How it showed
A folder failed after many runs of under a second, after two power cuts, and after one cut with clocks a minute apart. The second also blocked a peer's catch-up. `tools/verify.py` failed any archive with less than a segment.

## Cause
A node first asked for signatures after a second, and first flushed them after 18 s. Unsigned seconds were counted across all three clocks. The script read no `.part` file. The long outage and the accepted loss had their causes in the store, and were fixed with bugs 13 and 14.

## Fix
Signing begins after 20 ms, and each peer's first head of a run is flushed at once. Seconds also count as they pass on any one clock, and the lower count decides. The script reads parts, and applies the same limit to an unsigned end.

## Test
`tests/store/signatures.rs` in the store, and `clocks_that_differ_do_not_multiply_the_unsigned_seconds` and `python_judges_an_archives_parts_as_verify_does` in `tests/audit/forgeries.rs`.

## Cost
Two more flushes for each cell at each start. A forger with one key can leave about 90 busy seconds unsigned in place of 30, and `log` now notes such lines.

## Attempts
Counting each incarnation's seconds apart would let a forger start a new one every 30 s.
