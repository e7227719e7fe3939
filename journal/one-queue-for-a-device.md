# One queue for a device

## The problem
A design review followed one poll and one write through 0.6.0. At the device's end it found this:

- The cell kept a `Controller` with the queue and the holds, and the shard kept its `Line`. They talked during a `Visit`, through the 25 callbacks of `RequestSource`. Some of those ran the cell's own logic in the middle of a send.
- A poll was a `WaitingPoll`, and then both a `SentPoll` and a `Flight`. A write was in the queue, in `InFlight` and in a `Flight`.
- About fifty places in 13 files asked which codec the line had.
- A lone poll ran 1,493 lines of this crate, out of 5,248 in all. Most of them found that there was no debt, shift, probe or trouble.

The aims were one value for a device, one entry for a request, about 500 lines run, and 1,200 fewer lines of code, with no change of rule. **The first two were met, the third is uncounted, and the last was missed by far.**

## The types

| type | what it is |
| --- | --- |
| `Device` | The queue, the holds and the line. The cell owns it. |
| `WriteEntry`, `PollEntry` | A request's one entry, with its state. Those in flight are the front of the same list. |
| `CellState` | What a drive needs from the cell, as plain data. |
| `DeviceOutput` | What has become of requests, in order, and then what has become of the line. |
| `ById` | The ids that a connection's replies may bear besides those in flight. |
| `ByOrder` | Debts, shapes, strays and the adapter. `judge` returns a `Ruling`, on which the connection acts. |

An interlock belongs in `Device::review`, which sees the first write and the chain before there is a permit. A connection that is to move is the `DeviceConnection` of a steady line with nothing in flight.

## Choices

**Whether an entry moves or stays.** It could have moved into its `Flight`, so that ownership is the state. But the queue must see the polls in flight, to keep a station's order across connections and to wait for twins, and a connection is borrowed while it asks. So entries stay, and a `Flight` has only what the connection knows. A write's PDU moves into its permit. A poll's few bytes are still copied into its flight.

**What can't wait for the end of a drive.** Returning everything as one list would have changed three rules, each found by reading what the callbacks did:

| callback | what would have gone wrong | what is done |
| --- | --- | --- |
| An answer ended its write's hold. | Behind a backlog each write is briefly held, so each would have waited a turn. | The device ends its own hold at once. The cell's later word changes nothing. |
| A handshake ended holds. | The queue would have asked for yet another connection. | The drive stops there, and the engine drives again. |
| An answer settled whether a waiting write was a repeat. | That write might have been dropped with its verdict in hand. | A suspect isn't dropped for blocking in a drive that has ended a write. |

One callback is left, since the boot memo must have a write before it leaves.

**Plain data costs what nobody asked for.** The callbacks worked out only on demand which units may owe a write. Doing that for every first drive made a test with 1,000 controllers in a cell run for minutes, since it compared each unanswered write with each name. Only a device without ids gets those lists now.

**How a steady line skips the rest.** A second lane for healthy requests was ruled out. Putting each kind of cold state in a box of its own would still have left twenty tests on the way. So there is one flag, `is_steady`. Only a review sets it, once every part says that an ordinary answer would change nothing in it, and anything unusual clears it. The same functions send and receive either way.

A steady connection doesn't work out its timers. It keeps to a simple time before which none can be due, which is at most 11 ms after a send with the default deadline. That costs a device which takes longer one more wake-up and a review for each request. Lines by UDP, or with `gap_ms` or `keep_alive_ms`, used to count as steady and no longer do.

The risk is a part whose state changes without clearing the flag. For one run, an assertion repeated the review's whole test after every steady drive. It held in the line's 268 tests, the simulator's scripts and 9,000 seeds. It isn't kept, since debug builds are those whose lines are counted.

## The line's tests
They ran against a scripted first-come queue, and now run against the real one. That let 243 of 265 pass at once. The rest had rested on the script:

- Some need one station's requests in order, whereas the queue lets writes go first. The rig's `keeps_order` commits a write only once the polls before it have left.
- Some count what the line sends by itself, whereas the queue asks for a probe after an unanswered write. The rig's `forgets_holds` turns that off. With those probes, a scanning device under Nagle's rule left 1.1% of its writes unconfirmed at 1% loss, which is over that test's limit. So the floods measure the line alone, as before, and a real node does a little worse than they say.
- The screens' tests need the writers to have been silent. The rig tells the queue so.

Two of them were red for 26 minutes, since the quick profile skips all tests whose names begin with `model::`, and I took its pass for theirs.

## What it cost
**The code grew.** The crate has about 700 more lines, and the cell, the shard and the sockets lost about 170 by this change. My guess that a border of plain data would be smaller than a trait was wrong: each callback became a field or an event with its comment, and a match that handles it. The tests of a steady line are new too. Most of the crate is rules for quirks, and none of those could go.

**The border alone saved no line run.** After that step a lone poll ran 1,522 lines of this crate, against 1,493. The steady line came later, and I didn't count its lines or time it.

**The census** is of 1,500 seeds in each of six modes. The later build has other changes to the request path too, and any change gives a seed another course.

| | before | after |
| --- | --- | --- |
| Seeds that failed | 7 | 4 |
| Commands that ran | 454,386 | 457,265 |
| Polls lost to a fault | 13,268 | 13,422 |
| Polls lost to a busy controller | 15,441 | 16,464 |
| Polls lost to a leaving node | 2,228 | 2,593 |
| Holds after a broadcast | 27 | 52 |
| Polls that may have been one answer behind | 170 | 50 |
| All excuses | 120,632 | 121,077 |

The four are `--slow` seeds that recover too slowly, and they failed before as well.
