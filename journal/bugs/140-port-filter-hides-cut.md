# 140: abandoned commands run after a firewall cuts only the Modbus port

## Found by
A model that was asked to break the first fixes of addresses and names, and had written none of them.

## How it showed
A firewall dropped a small TCP stack's Modbus traffic for 12 s. All 12 commands that the station had given up on ran
afterwards.

## Cause
The first fix of bug 32 pinged such a station with an echo and a TCP handshake. Both use other ports, and passed.

## Fix
The node now probes the connection itself. It reads the sequence numbers under `TCP_REPAIR`, and sends a keepalive that
repeats one acknowledged byte, which uIP does answer. The pings of stations are gone from this check, and so is the
endless `TCP_USER_TIMEOUT` that they needed.

## Test
`ping_hides_cut` in `tools/faults/cases`, which now cuts only that port.

## Cost
An idle uIP station needs a node with `CAP_NET_RAW` and `CAP_NET_ADMIN`, as the package grants.

## Attempts
I had dismissed a probe with data because a guessed sequence number could land in the station's stream. It need not be
guessed.
