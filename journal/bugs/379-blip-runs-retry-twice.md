# 379: a blip of the controller's cable makes a retry run twice

## Found by
A model that had written none of the product, on real nodes.

## How it showed
The device had a write when its cable was cut for 60 or 100 ms. The gate gave the connection up and logged `in_doubt`. The station's retry ran again, in 32 of 32 tries. On a direct connection the device's TCP repeats its answer after 200 ms, and the station never retries. Release 0.3.0 does the same.

## Cause
The fence stops a write's repeats at its deadline. A ping that is then answered while the write is still unacknowledged counts as proof that the write was lost, though it may be the answer that was.

## Fix
When a ping is answered after a stall, the line sends a keepalive probe on the write's own connection. The device's TCP answers that with what it has received.
If that covers the write, the line waits for the answer as usual. Otherwise it gives the connection up 8 ms later than before.

## Test
The case `blip_runs_retry_twice` and the test `a_write_whose_acknowledgement_was_lost_keeps_its_answer` fail without the fix and pass with it. So does the finder's script.

## Cost
A write that was truly lost holds its controller for 8 ms or two round trips longer. The probe needs `CAP_NET_ADMIN` and `CAP_NET_RAW`, and the simulator doesn't model it.
A cut that outlasts `timeout_ms` still leaves the write in doubt. So does one that moves a source address, but the retry then gets silence.

## Attempts
Two other ways were weighed, and not built.

- The retry of any write in doubt could get silence, as after a lost node. But the manual promises that such a retry runs on a healthy cell, and most often the write itself was lost.
- The node could keep the connection until the device's TCP has had time to repeat itself, which is 200 ms on Linux and seconds on small stacks. Every lost packet would then hold the controller for that long, and the lead could not move meanwhile to a node that still reaches it.
