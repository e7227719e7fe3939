# 319: Behind a NAT router, a machine that is switched off costs a healthy one its writes

## Found by
A model that had written none of the product, as it tried the last fixes at the gate.

## How it showed
Five or six writes were dropped as `late`, in two bursts. The fix of bug 90 had caused this.

## Cause
Both machines have one address. The probe walks through the dead one's connections, and the live one's traffic counts for nothing.

## Fix
Open. We kept the fix of bug 90, since a dropped write does less harm than an abandoned one that runs.

## Test
None in the project. The finder's script shows it.

## Cost
None, since the code is unchanged.

## Attempts
None was made.
