# 4046: a device's writes stop, also after following `init`'s advice

## Found by
A model that checked 0.7.0's tests. It is [bug 1384](1384-device-gets-no-more-writes.md), whose expected failure had been given a source address.

## How it showed
`init` refused `max_connections = 1` without a source address, and advised `idle_close_ms`. With that, a paused leader still kept the only connection.

## Cause
A paused process closes nothing, however idle.

## Fix
`init` and `apply` accept only a source address. A device that takes one connection, and isn't declared so, still has the fault, and bug 1384 says why no node can cure it.

## Test
`paused_leader_keeps_only_connection` now has `idle_close_ms`. `paused_leader_keeps_undeclared_connection` is expected to fail.

## Cost
A plant that can't have a source address must leave that setting out before its next `apply`.
