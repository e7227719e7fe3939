# A connection outlives its node

## Problem
A pause of 300 ms broke every connection on the paused node. Stock pymodbus was then out for 12 s, and libmodbus and mbpoll for good.
A prototype on 0.6.0 kept all of 880 connections by notes that leave ahead of each reply, but it ran seven writes late in partitions.

[The rules](../docs/internals/kept-connections.md) are those of the design that replaced it. [Another entry](kept-connections-in-the-kernel.md) has the filters and the simulator's model.

## What the notes hold
| option | verdict |
| --- | --- |
| The session's snapshot in each note | By reasoning, too dear. It has the last 16 entries, and 768 in an overload. |
| A snapshot at quiet moments, and the bytes since | A pipeline at a slow device is never quiet. |
| The bytes, and each ordinal that ends, as in the prototype | Every way in which a request ends needs a hook, and the heir forgets the ids. A station with a fixed id could then take one write's confirmation for another's. |
| The bytes, and which requests are open now | Chosen. The ring knows its first open entry, so no ending has a hook. |

The heir works out what the ids have shown from the last 16 frames. Where that isn't enough, the note says so and the heir resets: a spent id, a pipeline under one id, a write in doubt, and exception 10 among the last 256 requests.

Notes begin at a connection's first sweep, and not as it is accepted. A client that connects for each request then costs nothing, and one rule begins, renews and ends them.

## Dates
The prototype dated unnoted bytes by a guess at when the holder had last read, and ended that after a guessed round trip. We planned a *clear time* in every packet in its place, and built none.
A write that is neither noted nor copied comes by its station's repeat, 200 ms later, so no date could save it. Such bytes are as old as the last dated byte. The [proof of age](a-write-proves-its-age.md) already knew how to show that a station holds nothing back, so its drain ends that.

A withheld acknowledgement uses the same drain. Our first rule began one after any that was withheld for 5 ms. A hall's flood then lost 65, 2,458 and 2,796 of 66,455 writes, against none without notes. The filter now reports only one that can have held its station up.

### The prototype's late writes
The first 100 faults on real nodes ran one write 58 ms after its sending. Its connection had been inherited 800 ms before, and its segment was lost 1 ms after the former holder's cable came back. We infer that this holder drew the station's packets, and captured none.
Without notes it would have reset the station. Now it discards the segment, and the repeat looks fresh at the heir. Once the simulator modelled that, 8 of its first 1,500 seeds ran a write 200 ms late.

| option | verdict |
| --- | --- |
| Probe every 10 ms for a second after a takeover, as we had planned | The holder may return after an hour. By arithmetic, 1,000 connections would take 2.5 cores. |
| Date a write by the proof only if it may be a repeat | Chosen. It may be one if a segment has come out of order, if some are known to be missing, or after 190 ms without a byte or a proof. |

That lasts until a second after the former holder is surely back, or its process has ended. We first left out that second, and a holder that drew a write and then died had it run after 206 ms. All eight seeds pass with it. It trusts Linux's least time for a repeat, and leaves out the connections that are past the budget for probes.

The simulator also showed a copy that was dated after the takeover, since its request had lain in a stalled cable. It ran 60 ms after its sending. A copy's date now counts only if it precedes the heir's proof.

## Logging a write once
A holder that wakes proposes the writes in its sockets, which its heir may have run. The prototype skipped them in silence. Counting them as refused would be false, and logging them as dropped would contradict the heir's record.
Only the order of two records that may be minutes apart could tell which of them the heir has logged. So each becomes a note that quotes it, under the write's own id. The price is that a search for writes misses one that no heir has logged. Such a write never ran.

## Each change by itself
These are from `stations.py`, with eleven clients on one cell. The first row had 4 rounds of each fault on a loaded machine, and the second 20 on quiet cores.

| | a poll's wait in a pause or a kill | libmodbus erred in them | a pipeline's lost writes for each |
| --- | --- | --- | --- |
| Notes alone | 230 ms | 4 of 16 | 6.6 |
| With copies, and a move 20 ms after the holder's last packet was due | 55 ms, at worst 234 | 3 of 80 | 1.0 |

We didn't measure the copies apart from the earlier move. By arithmetic, a move after 45 ms would lose the writes of a fault's first 8 ms.

In an unplug or a reboot no copy comes. A poll then waited 230 ms, at worst 241, and libmodbus had one timeout in 45 of 80. No write ran late or twice in the 80 rounds, no answer was false, and no polling client erred.

A hall's flood first took 18% more CPU. A fifth of the extra was the drains above. A request's note now waits up to 2.5 ms for its reply's, and a turn sends one packet to each peer. Those two together gave 23.6, 25.1 and 23.5 CPU seconds against 21.5, 21.6 and 22.0, with the needless drains still in.
The price is that a request which is in hand as its node fails is repeated after 200 ms.

## What failed
- A reply that waited for an earlier one under its id asked for a note in every turn, and the loop never slept.
- A deep pipeline's replies made a packet of 161 KB. A note is now split, and no heir goes on from a part.
- A holder took a write for beyond any heir once it had been alone for 250 ms. One that had lain so long in a stalled cable was then logged twice. It now goes by when the station last answered it.
- The holder counted a write as dropped that it had left to its heir.
- A withheld acknowledgement was forgotten, so Nagle's rule kept a write unseen ([bug 2940](bugs/2940-withheld-acknowledgement-is-forgotten.md)).

## What remains
[A later entry](kept-connections-by-default.md) has changed some of this, and says why the default stays.

- **A pipeline without TCP timestamps is reset,** in 80 of 80 rounds. The former holder may still send replies, which could overlap the heir's in the middle of a frame. A filter that fences all segments by a lease would leave only a stalled link.
- **With one request open,** such a station can still get a garbled header, if the heir gives an exception and the former holder's longer answer follows it.
- **A write that follows a takeover within a few milliseconds is dropped,** since the drain hasn't ended. A client that splits its frames lost one in 32 of 40 pauses and kills. We infer that cause, and didn't trace it.
- **A write in doubt still costs pymodbus its retries,** which are held back. We didn't build exception 11 for them.
- **The default stays `reset`.** About one seed in 300 fails some checker, mostly on counters and stated waits. A saturated flood loses writes with `keep` and none without.

## Faults on real nodes
Two runs of `qgate plant faults` had 504 faults each, partitions included. No write ran late, twice or unlogged, and no answer was false. Each run once kept stations out for 2 s, so neither was clean. [Bug 2942](bugs/2942-killed-leader-keeps-the-shared-port.md), which doesn't need `keep`, fits all of one and the first second of the other.
In the remaining second, two addresses had just gone back to their former holder, and their kept connections were silent until their stations connected again. We suspect that holder's filter, which withholds resets for a second, and didn't prove it.
