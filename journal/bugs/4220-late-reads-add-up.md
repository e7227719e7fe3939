# 4220: a node's short hiccups drop most of a distant pipeline's writes

## Found by
A model, as a tester of the fix of [3000](3000-late-read-hides-a-wait-in-the-station.md). No release has it.

## How it showed
A station was 150 ms away, and its node was paused for 45 ms in each 120, under a deadline of 200 ms. Only 53 to 75 of about 275 writes ran.

## Cause
Each late read dated the next round trip's bytes from that read's last byte. If another came within that time, the two ranges merged and kept the first start, without bound. The round trip itself was charged too, though a write waits that long at a prompt node as well.

## Fix
Each late read keeps its own range, and makes a write older by no more than the read was late. Datagrams have no window, and are spared. The tester's case then had 330 of 330 writes run.

## Test
`late_reads_do_not_add_up`
