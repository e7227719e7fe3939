# 2380: the case of the flapping link can lock its own station out

## Found by
A whole run of the checks, in which `flapping_link_runs_abandoned` came to no verdict. Its station's `connect` timed out after 10 s.

## Cause
The case drops the node's packets for 0.2 s in every 0.48 s, plus the time that two calls of `nft` take. Linux repeats a SYN and a SYN-ACK after whole seconds. When the period is just half a second, every repeat falls into a flap if the first packet did.

A model staged that with a bare listener and no qgate, connecting 70 ms into a flap:

| the period, s | 0.48 | 0.49 | 0.50 | 0.505 | 0.51 | 0.52 | 0.54 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| connected after, s | 3.2 | 4.2 | not in 10 | not in 10 | not in 10 | 5.2 | 2.1 |

So the test needs only a machine whose `nft` takes 10 to 15 ms to fail in this way. The failed run had no capture, so that it did is inferred.

## Fix
The station dials again after a timeout. The case used to try for 28 s, which made three tries unless a handshake was slow. It now always makes three. The flaps, the waits and the verdict are unchanged, and 0.6.0 still fails it.
