# 2942: a killed leader's kernel keeps the shared port

## Found by
A model that traced two outages of 2 s in runs of `qgate plant faults`, before the release. They had been put down to `on_failover = "keep"`.

## How it showed
A node that took the lead 1 s and 3.4 s after it had been killed dropped some controllers' writes as `controller_down`, for 1 s and for 1.9 s.
Its log said "cannot assign requested address". With default settings, two runs of 50 faults had that line, and one from before [the polite client](../a-polite-client.md) had none.

## Cause
A kill closed the connections from the source address with a FIN. `ss` showed some of them in `FIN-WAIT-1` for over a second, as their repeats backed off.
We infer that the device's answers went to the successor. Every leader uses the same port, so the node's next process couldn't connect until the kernel had given up.

## Fix
A connection from the shared port keeps its linger of zero, as in 0.6.0, so a kill resets it. The node's own closes still send a FIN.
`SOCK_DESTROY` would keep the FIN, but needs a recent kernel with an option.

## Test
`a_killed_node_leaves_the_shared_port_free_though_it_hears_no_more_from_the_device`. It replaces the half of a test that wanted a FIN from the shared port after a kill.

## Cost
Behind a source address, a kill of the leader again ends a server that can't stand a reset, such as jsmodbus (bug 2800).
[Bug 3162](3162-kill-resets-the-shared-connection.md) has since taken that up, with `SOCK_DESTROY` where the kernel has it.
