# 2000: a host that can't be proved loses every write, and nothing says why

## Found by
A model, in the prototype of [the rule that proves a write's age](../a-write-proves-its-age.md). No release had it.

## How it showed
Behind a firewall that drops the probes, or with nodes that lack `CAP_NET_RAW`, every write after a connection's first 400 ms was dropped as `late`. `status` blamed nothing that an operator could mend.

## Cause
The rule excuses no silence, and the plant file had no way to declare one.

## Fix
`unprobed_hosts` lists such hosts. `status` names each host whose writes lack a proof, with the line to add. A node that can't probe refuses to start, and `doctor --node` says so beforehand.

## Test
The cases `unproved_host_goes_unnamed`, `node_that_cannot_probe_starts` and `ignored_probes_drop_writes`.

## Cost
A listed host's abandoned command can run, and it can give a `run_once` command only once a minute.

## Attempts
The first case first stated a timeout of 2 s, and its write ran. The kernel's own keepalive, after a second of silence, was answered and counted for the oldest probe. That is a true proof, since the keepalive left later than that probe.
