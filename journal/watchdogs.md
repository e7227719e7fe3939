# Letting a device's watchdog trip

## The problem
A drive stops when the station that commands it is lost. A model that had written none of the product put two mock drives behind 0.4.0, and both still ran 8 s after their station had left (bug 551).

- One timed any request, and closed idle connections. `status` advised `keep_alive_ms`, whose reads then fed it for ever.
- One timed the connection that had written. A screen's polls shared that connection, whatever `max_connections` said, since a quick device got only one.

Reading the code showed three more. A device that waits for its writer's connection to end never saw that. One that times its writer's address was fed by every screen. And one that answers the probe with exception 6 was probed every 50 ms for ever.
The manual had only ever thought of a watchdog that trips wrongly.

## Options

| design | why not, or why |
| --- | --- |
| A device connection for each station connection | It is exact, but writes on several connections have no order, and a takeover ends only the connection from the shared port. It also shuts out the devices that take one client, which is why many people use a proxy. |
| Replace the one connection when its writer falls silent | It needs no second connection, but the gate doesn't know the device's limit. A station that pauses for less would come back on a connection that has never written, and its polls would feed nothing. |
| All polls on a second connection, always | A station that writes once and then feeds the watchdog by polling would trip it. A flood would lose the packets that writes and polls share. |
| **The connection for writes stands for the station that wrote last** | Chosen. Its polls stay there. Others' leave while it is silent, and the connection ends when the station's does. |

Only the last was built. The others fail by argument, and not by degree.

## Which station
With two writers, no rule is right for every device. Let A write, B write and leave, and A poll on. A device that follows its last writer must trip, and one that follows its first must not, and both have had the same bytes on one connection.
"Any writer that is still connected" never trips wrongly, but one screen that once changed a parameter would keep the drive running for good. "The last writer" errs towards stopping, and is right whenever the commanding station writes in a cycle, as I/O scanners do.
We also thought of the station with the most writes, and dropped that as a guess.

## The grace of 250 ms
Nothing changes until the writer has been silent or gone for 250 ms. That is all that the gate adds to a watchdog's time. In return a flood stays on one connection, and stations that connect for each write cost the device at most four handshakes a second.

## A second connection that nobody has allowed
`max_connections` is usually unset, and the protection must not depend on it. So the line tries. Three things keep the trial harmless.

- It begins only while the first connection is idle, with a probe, and polls wait for it for 50 ms at most. Devices that refuse a second client, close the first for it, or leave it in their backlog each lost none of about 350 requests in the line's model.
- The pause after a failure grows fourfold, from 1 s to 68 minutes. No failure is reported: such a device never had a screen beside its station.
- The two connections take turns. Our first plan let them run side by side, as a slow controller's do. But a serial gateway would then hold a write behind a poll, after the gate had let it go, and run it late where it used to be dropped.

One trial did cost a poll, in the fault case for exception 5. That device acknowledged the probe too, and the poll timed out behind it. Such an answer now ends the trials.

We first meant to reuse the pool of a slow controller's connections. It differs in all three points, so the second connection has a module of its own.

A device that needs `settle_ms` gets no trial, since each eviction would cost it that long. A station that stayed for less than that time is not mirrored either, because on its own connection the device would never have heard it.

## After the hang-up
Connecting again at once would hide the loss from a device that counts its clients. So the next connection waits for a request, where a handshake fits in the margin that a write leaves for the wire.
It doesn't wait behind a station that stayed for under 250 ms, whose next write will come in the same way.

## The line's own reads
`status` now advises `idle_close_ms` for a device that closes idle connections, which avoids the same race and sends nothing. `keep_alive_ms` remains for devices that must settle. Its reads stop when the last writer leaves.
Probes that a device keeps evading stop after a round, until a station's request waits.

## The opposite fault
A coupler that obeys only its first writer's address trips when the lead moves in a cell without a source address. Nothing but that address cures it, so `status` names it once three writes in a row have had exception 4, starting within 30 s of a takeover.
