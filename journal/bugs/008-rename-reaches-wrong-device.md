# 8: a rename sends writes to another device

## Found by
A model that had written none of the product, on commit 49e09ef.

## How it showed
One edit shifted two controllers' names along. Until the last node had reloaded, about 200 writes of a follower's
stations were carried out on the other device and confirmed, and their polls got its registers.

## Cause
A proposal and a relayed poll named their controller, and the leader looked the name up in its own plant file.
I found the same mistake in two more places. A new leader read the name in an inherited write by its own file, and so
held the wrong controller. And a queue that followed its name to a new address sent its old writes there.

## Fix
Requests carry a `DeviceId`, a hash of the address with the entry's port. The leader serves a poll by that alone, and
drops a write unless its name agrees too, since the record keeps only the name. A change of address drops what is queued.
Holds go by the chain's `layout` record, which [layouts.md](../layouts.md) explains.

## Test
In `crates/qgate/tests/node/reloads.rs`: `a_name_that_means_two_devices_takes_no_request_to_the_wrong_one`,
`a_successor_holds_the_device_that_the_old_leader_meant_by_a_name` and `writes_that_wait_for_one_address_do_not_go_to_its_successor`.

## Cost
A relayed write has about 8 more bytes. While a follower and the leader give a controller different addresses, that
follower's requests for it are dropped, even if the two are spellings of one address.

## Attempts
A hash of 8 bytes took a relayed poll over its budget of bytes, so it has 6. I decided against rewriting the name in the
leader: a record would then differ from what its origin proposed.
