# 243: Without a quorum, an IPv6 floating address refuses polls

## Found by
A model that had written none of the product, as it tried the clients and connectors on commit 373e9f8.

## How it showed
Two nodes were killed, and other software gave the address to the last. It refused polls for all of the 20 s that were tried.

## Cause
A node that stands in assumes a holder until its ARP probes go unanswered. An IPv6 address has no such probes, so the assumption never ended.

## Fix
It makes that assumption only where it can probe.

## Test
The case `assigned_address_refuses_polls` failed without the fix, and passes with it. The finder's script passes.

## Cost
None.

## Attempts
My case first passed without the fix, because it killed the nodes before the record that names the holder had reached the last.
