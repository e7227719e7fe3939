# 95: findings of the checker at peak rates were never traced

## Found by
A model that read the journal of commit 49e09ef for failures that had never been traced.

## How it showed
Two disturbed runs at peak rates had 1 and 42 findings, whose kind was not kept. In another, one write was dated 200 ms
late and forwarded.

## Cause
The findings came back, and none that could be traced was a late write by the terms of P2.

A model ran both loads on commit ffd979b, with three nodes on 12 cores of a busy machine, and kept the logs. Four runs at 140,000 writes a second had no finding.
Of 21 runs at 500,000 pipelined writes, 16 had from 5 to 291 of the kind `late`. The seven whose whole reports were read had no other kind. Fourteen of the runs had a capture on each side of the nodes.
Those runs delivered 3.1 million writes, and the slowest took 46.9 ms from its node's kernel to its controller's. Their 729 findings had two causes, and both lie in what the checker can see.

| findings | cause |
| --- | --- |
| 126 | The station's own TCP held the write for up to 30 ms, and the checker counts from the `send`. [An earlier capture](../arrival-time.md#what-failed-writes-held-in-the-station) showed why that happens in an overload. |
| 603 | The simulated controller had lost its core, and dated the write up to 60 ms after its packet. TCP keeps only the newest timestamp of the segments that wait in a socket. |

The old runs left no records, so it is an inference that their findings were the same. No write was dated 200 ms late.

## Fix
None is needed in the gate. The checker keeps both findings, since without a capture it can't tell them from a late write. [Its manual](../../crates/testing/plant/README.md) now names them.

## Test
None. The loads are `qgate plant run --preset hall-flood --polls 0` with `QGATE_LOOPS=4`, and either `--writes 140000 --seconds 5` or `--writes 500000 --pipeline 32 --threads 8 --seconds 4`.

## Cost
None.

## Attempts
With a capture of the stations' side alone, 119 writes seemed to be late with no mark or too small a one. They came in runs that shared one time of receipt.
Busy loops did not bring that back. Taking 8 of the 12 cores away for up to 90 ms at a time did, and the second capture then showed such writes on time.
