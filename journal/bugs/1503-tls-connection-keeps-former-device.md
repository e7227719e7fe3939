# 1503: a TLS station went on writing to the former device after its port was given to another

## Found by
A model that had written none of the product, on real processes.

## How it showed
New connections to the port reached the mixer, and an open one's write ran on the oven.

## Cause
The listener passed to the new controller, and a connection ended only once its listener was gone.

## Fix
A connection also ends at its next read once its port belongs to another plain port than it did.

## Test
`moved_tls_port_writes_to_former_device` shows the fault on 0.5.0, and passes.

## Cost
None was measured.

## Attempts
None failed.
