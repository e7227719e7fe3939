# Odd replies and dialects

## Wrong lengths
Some devices misstate the length in the header, and libmodbus never reads it. Trusting the header cut
`86 02` to `86`, and a refusal was logged as a success. Trusting the layout alone would break devices
whose byte count is wrong, and Enron's seven-byte confirmation. The request is a third witness, so
where the two differ, the one that fits it wins.

Two cases failed at first. A reply for one register with two bytes of padding also fits as a 32-bit
register, so the layout wins where both fit. And one byte of surplus looked like the start of the next
header, so a next frame now needs seven.

A reply that is whole by its header and short by its layout is passed on after 50 ms, unless it is part
of the data that was asked for. An exception without its code reads as a refusal everywhere.

A reply with the right id and another function code used to be discarded. A direct client would get
it, so it is passed on. The random device's test now sends that reply only where there are no ids.

## Echoes
An echoing adapter's copy of function 5 or 6 is byte for byte the confirmation. Waiting for a second
frame would delay every write, and can't tell an echo followed by a dead unit from a success. The echo
of a read is unmistakable, so an RTU line sends one read before its first write. It waits for a
station's request to learn the unit, because a wrong guess on a serial line costs a whole timeout.
Noise can spoil an echo, so it takes three answers without one to forget it.

## Devices that close after each answer
The line learns this from the first connection that ends within 250 ms of its first answer. That can
cost one write, which ends in doubt: on real nodes 59 of 60 succeeded, and 60 of 60 with the setting
that `status` then names. Avoiding even that one would take a probe or a new connection before every
healthy device's second request.

An eviction during a failover looks the same, so the conclusion is tested with a probe after a second,
and then ever more rarely.

## Enron
An archive read with any quantity is harmless, but the seven-byte write is not: an ordinary server
takes five, and reads the rest as the start of the next frame. One setting allows both. The first
end-to-end test failed through a follower, because the leader checked relayed polls in the standard
dialect and took the read for a peer's misbehaviour.
