# 2660: a node that waits for its peers holds up its machine's boot

## Found by
A model that read the new unit against `systemd.target(5)`, and then tried its ordering under a running systemd. No release had it.

## How it showed
While a node had no quorum, as after a power cut that one machine doesn't survive, `multi-user.target` stayed inactive without a limit. So did every unit that is ordered after it, such as `graphical.target`.

## Cause
A target is ordered after each unit that it wants, and a unit of `Type=notify` has started only once it is ready.

## Fix
`DefaultDependencies=no` ends that order, and the unit states a service's other default dependencies itself. `systemd --test` shows the same ones as before, but for `Before=multi-user.target`. `systemctl is-system-running` still says `starting` while the node waits.

## Test
`the_package_gates_writes_on_port_502_behind_the_fence_without_root` checks that the packaged unit has that line.
