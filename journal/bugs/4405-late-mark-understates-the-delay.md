# 4405: a mark understated how late a write was

## Found by
A model that checked a record of clients against the promises.

## How it showed
A write lay in a stalled cable while its leader was paused. It arrived 650 ms late, `late_us` said 150, and `state` was certain of the new value 250 ms before it arrived.

## Cause
The mark had the last time at which the sender had seen the write missing, which is a lower bound. Readers take it for an upper one.

## Fix
That time still decides whether a write is late. The mark now has the time by which it had surely arrived. Marks that 0.7.0 wrote can still be too small, and nothing tells those apart.

## Test
`late_mark_understates_the_delay`
