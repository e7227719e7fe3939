# 1510: removing one of an exempt device's two listings shut the other

## Found by
A model that had written none of the product, on real processes.

## How it showed
No write passed, and the idle chain grew by five records a second.

## Cause
The removed listing still had its say, so the leader logged the exemption and its end in turn.

## Fix
Only listed controllers count.

## Test
`removed_listing_shuts_exempt_controller` shows the fault on 0.5.0, and passes.

## Cost
None.

## Attempts
None failed.
