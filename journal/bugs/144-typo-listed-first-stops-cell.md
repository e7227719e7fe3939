# 144: a mistyped controller that is listed first still stops its cell

## Found by
A model that was asked to break the first fixes of addresses and names, and had written none of them.

## How it showed
A controller with a wrong digit, in the stations' subnet, was added above the working one. After the next restart the
working one got no writes.

## Cause
The fix of bug 77 counted controllers, and broke a tie by the file's order.

## Fix
The source address goes on a retrofit's isolated interface, or else on the one whose subnet has it. The count decides
only after that.

## Test
`a_controller_behind_another_interface_stops_no_other` in `crates/qgate/tests/field/routes.rs`, which now lists the
stray one first.

## Cost
None.

## Attempts
None failed.
