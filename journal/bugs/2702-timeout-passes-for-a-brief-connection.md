# 2702: a timeout of 100 ms passed for a brief connection

## Found by
The simulator's checker `TrueReceipts`, in seed 934002559 on commit 7b56bdc7.

## How it showed
A station with a timeout of 101 ms reset its connection when its first write timed out. A later write on that connection got the receipt `closed`, as if the station had left within 100 ms of connecting. Its resend would have run again.

## Cause
The node took a new connection's age from the kernel, which counts it in whole ticks of up to 10 ms. A connection that had waited for part of a tick seemed that much younger. So the fault needs a timeout within a tick of the least that the plant file allows.
We read this from the code. The seed's busy node and the simulator's tick of 1 ms fit it, and the fix mends that seed.

## Fix
The 100 ms count from the earliest that the connection can have opened. That is a tick before the kernel's figure, or when the node last found no connection waiting, whichever is later. So a prompt node's window hardly shrinks.

## Test
`a_timeout_is_no_prompt_reset_though_the_connection_waited_part_of_a_tick` in the crate `station`.
