# 4382: a slow drive lost the first command after each hang-up

## Found by
A model that reviewed the fix of 4042, on real processes. No release had the bug.

## How it showed
A drive took 60 ms, and had `commanded_by` and `max_connections = 2`. Its commander connected for each command, and lost every second one with no fault.

## Cause
With `commanded_by`, the probe after a hang-up waited for a station's request even where a write couldn't wait for the probe.

## Fix
That exception is undone, which leaves [4383](4383-probe-follows-a-slow-drives-hang-up.md). To send the probe once the watchdog must have tripped would be a guess at its time.

## Test
`a_slow_drive_s_next_command_waits_for_no_probe` in the line's model.
