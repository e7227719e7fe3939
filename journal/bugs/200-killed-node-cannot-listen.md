# 200: a killed node can't listen again for a minute

## Found by
A model, which ran every earlier script again on the fixed code. That of bug 3 could no longer be staged.

## How it showed
A holder was killed, and its next process exited with "Address already in use" for the floating address.

## Cause
Leaving `TCP_REPAIR` clears a socket's `SO_REUSEADDR`. The connection lingers after the kill, and then blocks the
listener's bind. Adopted connections had always been like that, and the probes of bugs 140 and 155 made it common.

## Fix
Every place that ends a repair sets the option again.

## Test
`a_connection_that_was_probed_leaves_its_port_free`, in the address crate's `tests/kernel.rs`.

## Cost
One system call for each probe.

## Attempts
I had noticed that side effect when I wrote the probe, and took it for harmless on a connected socket.
