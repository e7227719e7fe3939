# 4392: a setpoint that was undone under a device's second name is confirmed again

## Found by
A model that reviewed the fixes of 4015, 4031 and 4032, on real processes.

## How it showed
A station resent "set 100" after another had set 200 under the second name. It got the old confirmation, and the register kept 200.

## Cause
The search for later writes compared the controllers' names.

## Fix
It compares their addresses, and a name that the node doesn't know may mean any device.

## Tests
`setpoint_undone_under_another_name_is_confirmed`.

## What it costs
Nothing on an ordinary write's path.
