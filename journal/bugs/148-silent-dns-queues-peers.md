# 148: a silent name server still delays a start

## Found by
A model that was asked to break the first fixes of addresses and names, and had written none of them.

## How it showed
With 100 named controllers and a silent name server, a cell that needed no name server waited 30 s for its peers' names,
which were in `/etc/hosts`.

## Cause
The book of names had 32 threads and one queue, with the controllers ahead of the peers.

## Fix
Peers come first, and there can be 256 look-ups at once.

## Test
`a_silent_name_server_holds_up_no_start_reload_or_stop` in `crates/qgate/tests/field/names.rs`, which now has 100 such
controllers and named peers.

## Cost
Up to 256 sleeping threads while a name server is silent.

## Attempts
None failed.
