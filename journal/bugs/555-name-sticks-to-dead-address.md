# 555: a name with two addresses never got past the first

## Found by
A model that had written none of the product, on commit ba558648.

## How it showed
The first address refused connections, and the second served Modbus. Python and mbpoll tried both. The gate passed none of 8 writes.

## Cause
After a failure, the book of names took the first of the list again.

## Fix
An address gives way to the next once connecting has failed for half a second, with no success in between. That takes effect with the next look-up.

## Test
`each_address_gets_its_turn_in_an_outage_and_none_loses_it_by_a_blip`.

## Cost
A node that has never needed the name starts at its first address, so a failover to it can cost a second or two.

## Attempts
Moving on after any failure is simpler, and we didn't build it. A line gives up a handshake after 25 ms, so one lost packet would send its next connection to the dead address.
