# 1622: a write in doubt kept the gate from a name's other address, although it could no longer arrive

## Found by
A model that had written none of the product, on real processes. The fix of bug 1310 had caused it.

## How it showed
A redundant pair switched over, and the old unit reset one write. Writes and polls then stopped for the 25 s that were watched. So they did after a change of leader, for a write that a handshake had ended long before.

## Cause
Only a completed handshake counted as the end of such a write, and only its own leader remembered that.

## Fix
The proofs that end a hold now count, a reset among them, and the peers hear of each. So does a refused handshake from the source address and port.

## Test
The finder's two scripts are served after 1.3 s and at once. The case `reset_write_pins_a_pair` shows the first fault without the fix, and passes.

## Cost
A firewall that refuses new connections, but later passes a write that it has held for longer than `transit_max_ms`, could have that write run last.

## Attempts
None failed.
