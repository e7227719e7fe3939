# 4372: a denied setpoint that was only counted passed the interlock

## Found by
A model that reviewed the new rules of 0.8.0 before their release.

## How it showed
A screen had used up the node's budget for forbidden writes. The batch server's first setpoint on a new connection was denied, and the lot started on the old value.

## Cause
The node asked whether the connection had had a setpoint, while the chain asks that of the host. A forbidden write that was found unread kept no address at all.

## Fix
The node asks the chain about the host. If that has no part so far, the node remembers the addresses for the last 64 such hosts, and notes them ahead of the host's first setpoint or start.

## Test
`python3 -m tools.faults 4372`.

## What it costs
Each denied setpoint that is only counted costs a pass over the controller's marks. The memory is one process's, so a host with no setpoint in place is missed if it then starts through another node. A note for each stranger would close that, but would let strangers fill the disk.
