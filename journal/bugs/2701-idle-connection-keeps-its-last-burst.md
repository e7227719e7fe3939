# 2701: an idle connection kept all of its last burst

## Found by
The simulator's checker `BoundedMemory`, in the seeds 920038047 with `--lossy`, 920203783 with `--no-ids` and 920313592, on commit e9c11fd5. No release had the bug.

## How it showed
Seventy seconds after a flood, an engine with six open connections still held 2.2 MB. `heaptrack` on an engine that was leaked on purpose put 0.9 to 1.6 MB in `FrameRing::make_room`.

## Cause
A ring dropped the entries that nothing depends on only when it took the next frame. The sweep gave back spare room, but counted those entries as in use. So a station that sent a thousand requests and then fell silent kept a thousand entries.

## Fix
The sweep drops them too.

## Test
`a_session_that_falls_silent_after_a_burst_keeps_only_its_recent_requests` in the crate `station`. The test of [bug 2640](2640-connections-take-thrice-the-memory.md) sent a hundred lone requests after its burst, and so missed this.
