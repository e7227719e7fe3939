# 1230: a screen fed the watchdog of a device that was slow at times

## Found by
A model that traced a failure of the case `screen_feeds_watchdog` in CI. At a load of up to 160 on 32 cores, 65 of 120 runs failed.

## How it showed
In 5 of them, a screen's polls came on the connection of a station that had fallen silent. Directly, its drive would have stopped.
In the other 60, the station's own poll came on another connection.

## Cause
The mock drive waited for a core, so its answers took over 2 ms at times, and the line took it now for slow and now for quick.

- A slow device's polls have connections of their own, so the line closed the one for screens. It then paused for a second, as it does after a failure. If the device was quick again meanwhile, the screens' polls went with the writes.
- The 60 are as documented: all of a slow device's polls go elsewhere. The case assumed a quick drive, and didn't see to that.

## Fix
No pause follows a connection that ended only because the device had turned slow.

The case now runs ahead of other work, with the same checks. It then passed 60 of 60 runs at a load of 90 to 105.
`nice` alone doesn't do that on a kernel that shares the cores among sessions first, so the case takes a session of its own.

## Test
`an_onlooker_stays_off_the_first_connection_of_a_device_that_is_slow_at_times`, in the line's model, fails without the fix.

## Cost
Such a device gets a new connection for its screens at each change of speed, and no longer at most one such in a second.
