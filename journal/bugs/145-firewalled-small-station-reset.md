# 145: an idle small station behind a firewall is reset with no cut

## Found by
A model that was asked to break the first fixes of addresses and names, and had written none of them.

## How it showed
A uIP station was behind a firewall that let no connection be opened to it. Each of its idle connections was reset.
Commit 49e09ef kept them.

## Cause
The first fix of bug 32 needed an answer to a handshake with the station.

## Fix
That of bug 140: the probe travels on the station's own connection.

## Test
`a_station_like_uip_may_idle_for_as_long_as_it_is_in_reach` in `crates/qgate/tests/field/networks.rs`, which now has
that firewall.

## Cost
None.

## Attempts
I had written this down as a cost of the first fix. It was a sign that the fix was wrong.
