# 3342: a closed connection for polls spins the loop

It was never released.

## Found by
The simulator's `--slow` seed 954007635 at commit 98628d97, as one of about 20,000 such seeds on the last day.

## How it showed
A node that had been unplugged turned without sleeping, with its line's timer always due.

## Cause
A slow controller's further connections were no longer wanted. The first had closed, while others still awaited answers. The line's timer counted the first one's next dial, which was due at once and never made. By reading, that lasted until those polls ended, and cost only CPU.

## Fix
The timer leaves that dial out.

## Test
That seed fails without the change and passes with it. There is no lasting test.
