# The trial of a second connection stays, and has the device to itself

This follows [the second connection](second-connection.md).

## The problem
With default settings, the trial gave a lone screen other registers' values at a converter that keeps one transaction id, and kept silencing a device that reads only its newest connection ([bug 4040](bugs/4040-trial-gives-wrong-values.md)). It let stations back on after a time, and tried again unless it had seen an eviction. So it said yes unless it had noticed a problem.

## Options

| option | verdict |
| --- | --- |
| Delete it, and let `max_connections` and `doctor` decide | It is the simplest, by 500 lines. But with default settings a scan of 50 ms would then lose a write in every few downloads for good, since a poll that comes to an idle connection can't be timed. Not built. |
| Hold stations back until each probe is answered, or for a whole timeout | A device that leaves a further connection in its backlog is common, and each of its stations would time out once. Not built. |
| **Hold them until each probe is answered. After a missing one, until another probe is answered and the device has stayed quiet** | Chosen. |

A probe counts as missing after three of the device's slowest answers and 50 ms without a byte. The last probe and its pause are what make that short wait safe: a converter that had only stalled gives its old reply under the new id, and the next one then comes as a stray.
If the first connection doesn't answer that probe, it is replaced, which no drive can mind.

## Wrong guesses
- We first kept a station's request between the trial's first step and its second. But the first step never asked the first connection anything, so a station found out that it was dead.
- The trial ran again under a drive once the device had refused a connection. A refusal says nothing of what the device does with one that it accepts, so every trial now waits until no drive can depend on the first.
- We took a mixed lot in `start_needs_its_setpoints` for a cost of this change. The figures below say otherwise.

## Results
| run | before | now |
| --- | --- | --- |
| The converter, on real nodes | 6 of 195 polls wrong, and 385 of 470 on 0.7.0 | 0 of 276 |
| The newest-only device, in the line's model at four paces | Not run | No poll lost, and none waits for 750 ms |

The recipe's script has a scan of 50 ms, two screens and 44 downloads, and passes if no lot is mixed. These ran five at a time, on a machine with a load of 60 to 90.

| program | runs that passed | mixed lots in the others |
| --- | --- | --- |
| 0.7.0 | 2 of 5 | 1, 3 and 4 |
| 08362464 | 3 of 5 | 1 and 2 |
| With this trial | 2 of 5 | 1, 2 and 3 |
| And with the fix of [bug 4263](bugs/4263-short-scan-lets-a-poll-into-a-download.md) | 9 of 10 | 2 |

In that script the batch server writes 0.1 s before the screens begin. So no trial is safe until it has lost a write and connected again, and the trial then costs it the next. A run passes if that falls into its first 5 s, or never happens. A trial for the screens' sake alone now waits until no station that has written is connected.

## What it costs
- A trial keeps stations waiting for about four scans where it was one and a half, and a failed one for up to twelve. A write with the default deadline is dropped in that time. That happens once, at a device that is losing writes already or keeps its screens waiting.
- A device that takes two connections and leaves a third unread no longer gets a second. Nor does one whose trial meets a stall, until all three nodes have restarted or it gets `max_connections`.
- A trial that a refusal or a slow comparison has ended isn't repeated while a writer stays.

The failure goes to the peers in bytes that level 7 ignores, so no message changed.
