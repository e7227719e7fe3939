# Letting a device's watchdog trip

The rules here for who is in command, and for `keep_alive_ms`, have been replaced by [Writers aren't ranked](writers-are-not-ranked.md).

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
| The connection for writes stands for the station that wrote last | Built first, and wrong, as the next section tells. |
| **It stands for every station that depends on it** | Chosen. Their polls stay there, and it ends when the last has left. |

Only the last two were built. The others fail by argument, and not by degree.

## Who depends on the connection
Our first guess was that the last writer is the one that matters, and that a new connection costs nothing. A model that had written none of it showed both to be wrong, with no fault at all.

| what happened | with the last writer | now |
| --- | --- | --- |
| A station connects for each pair of writes to a device with `settle_ms` | 20 of 80 writes dropped | None |
| A visitor writes once and leaves, while another station awaits the answer after exception 5 | That answer is lost, and the command is sent again | It arrives |

The same visitor would stop a drive whose own station was alive. So the rule is now that the gate ends its connection only when nobody can lose by that.

- A writer depends on it until it leaves, or until a later writer has taken over. The evidence for that is a further request, 250 ms or more after the newcomer's first write. Without this, one screen that once changed a parameter would keep the drive running for good.
- A station that is owed an answer depends on it. Many devices say nothing after exception 5, so that counts for 30 s.
- The next writer depends on it if a new connection would not be ready within a write's deadline. That is the round trip, `settle_ms`, and the probe's time if the device is short of connections.

The test of that last point found one more fault of the first version. A hang-up that the line declined ended its turn, so a request behind it waited for the next event.

One case can't be decided. Let A write once and poll on, and B write, poll for a while and leave. A device that follows its last writer must trip, and one that follows its first must not, and both have had the same bytes. The gate errs towards stopping.

## The grace of 250 ms
Nothing changes until the writer has been silent or gone for 250 ms. That is all that the gate adds to a watchdog's time. In return a flood stays on one connection, and stations that connect for each write cost the device at most four handshakes a second.

## The second connection
A station that hangs with its connection open can be shown only by moving the screens' polls to another. At first the line tried that even without `max_connections`. That broke the promise that a healthy cell then holds one connection, and a device that closes its oldest for a new one would lose the very connection that it watches, with any answer that it still owed.
So it takes `max_connections` of 2 or more. Four things keep it harmless if that figure is wrong, or a cut-off leader still holds a slot.

- It gives way to the connection for writes. At first it could wait in a device's backlog, get the slot that a hang-up freed, and keep it: 1 write of 8 then got through.
- It begins only while the first connection is idle, with a probe, and polls wait for it for 50 ms at most. Devices that refuse a second client, close the first for it, or leave it in their backlog each lost none of about 350 requests in the line's model.
- The pause after a failure grows fourfold, from 1 s to 68 minutes. No failure is reported: such a device never had a screen beside its station.
- The two connections take turns. Our first plan let them run side by side, as a slow controller's do. But a serial gateway would then hold a write behind a poll, after the gate had let it go, and run it late where it used to be dropped.

One trial did cost a poll, in the fault case for exception 5. That device acknowledged the probe too, and the poll timed out behind it. Such an answer now ends the trials.

We first meant to reuse the pool of a slow controller's connections. It differs in all these points, so the second connection has a module of its own.

## News that a cut loses
A follower first told the leader of a station's leaving only once. The same model closed a station during a cut of 0.5 s, and the drive's connection stayed open in 3 runs of 3.
Now the follower repeats its last 64 departures of the past ten minutes whenever it finds the leader again, which needs no acknowledgements. Each comes with its age, since a station may be back from the same port.

## After the hang-up
Connecting again at once would hide the loss from a device that counts its clients. So the next connection waits for a request, where a handshake fits in the margin that a write leaves for the wire.
It doesn't wait behind a station that stayed for under 250 ms, whose next write will come in the same way.

## The line's own reads
`status` now advises `idle_close_ms` for a device that closes idle connections, which avoids the same race and sends nothing. `keep_alive_ms` remains for devices that must settle. Its reads stop when the last writer leaves.
Probes that a device keeps evading stop after a round, until a station's request waits.

## The opposite fault
A coupler that obeys only its first writer's address trips when the lead moves in a cell without a source address. Nothing but that address cures it, so `status` names it once three writes in a row have had exception 4, starting within 30 s of a takeover.

## Who may be in command
The rule above let a screen take over by writing once and polling, so the real commander's loss went unseen (bug 1311).

| rule | why not, or why |
| --- | --- |
| A setting names the commander | The default would stay wrong. Not built. |
| Any writer's leaving ends the connection | Each script that writes once would stop the drive. Not built. |
| A writer is relieved once its addresses are overwritten | A screen may write the very register that the commander does. Not built. |
| **Any that has stayed ends it, unless another's steady writes show who commands** | Chosen. If two stations each wrote once and poll, either's leaving stops the drive. We prefer that to a drive that runs on. |

## Between two steady writers

| rule | result |
| --- | --- |
| The first counts | A later commander's loss went unseen, and closing a screen that came first stopped the drive. |
| The first, unless the later one writes half as often again, by its mean pace | A recipe of 500 writes hid the commander's loss for over a minute. |
| The same, by its longest recent pause | One pause of 1 s, or a screen's 30 quick writes, hid it. |
| **Both count** | Chosen. Every such loss is shown, and closing either station stops the drive. |

No pace can decide it. Let one station write five times a second and another once. They may be a commander and a screen with a sign of life, or a screen that streams a display value and a commander that refreshes its setpoint. The gate sees the same bytes.

All the earlier rules also let 3 s of silence end a station's command. That hid the loss of its power or its cable beside any steady screen, since such a loss is known only after 3 s or more. A steady writer now has to show by a poll that it is alive and has stopped writing.
