# 1385: one lost SYN-ACK shut a controller on lwIP for 3 s or far longer

## Found by
A model that had written none of the product, on real processes.

## How it showed
After a leader's death, writes stopped for 2.5 to 8.6 s.

## Cause
Linux closes a connecting socket in silence. lwIP kept its half of the handshake, and ignored every new SYN from the shared port.

## Fix
A node resets each handshake that it gives up, at that SYN's own number. It repeats the reset of the outage's first, which may be the only one that the device has heard of.

## Test
`lost_handshake_shuts_lwip_controller` shows the fault on 0.5.0, and passes. In the finder's scripts, writes went on within 0.3 s.

## Cost
Two more small segments for each failed handshake. uIP takes any reset, so one from a node that was paused in a handshake could cost its successor a connection. We didn't stage that.

## Attempts
None failed.
