# 4061: a bypass of under 2 s leaves no record

It is open, and no fix is known.

## Found by
A model that compared the tests of 0.6.0 and 0.7.0. The expected failure of [bug 1861](1861-a-halls-bypass-is-dated-too-late.md) had been restaged with a longer bypass until it passed.

## How it showed
A controller's cable is on the stations' switch for one write. The report then says that the gate ran throughout.

## Cause
In one history the cable is on the other switch between two probes. In the other it never moved, and the nodes get the same packets.

## Test
`bypass_of_one_write_leaves_no_record` is expected to fail. `brief_bypass_leaves_no_record` covers a bypass of three path checks.
