# 1394: the nodes' own checks are listed as blocked attempts

## Found by
A model that read the manual of 0.5.0, which admitted it.

## How it showed
After a retrofit's nodes had restarted, `status` listed attempts of theirs on port 9.

## Cause
By reading, a stopping node gives up its routes before it ends its checks of the paths. A check in between goes to the floating address.

## Fix
A peer's packet to that port is no attempt.

## Test
The case `own_checks_count_as_blocked` showed its fault before the fix.

## Cost
None.

## Attempts
Nine real stops never met that moment, so the case sends the packet itself. Ending the checks first would have left a round that is under way.
