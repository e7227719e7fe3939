# What readers make of a break

## The problem
After two disks were set back, 0.6.0 said "Guarded throughout", and gave 1 as certain where the device held 260 (bugs 1325 and 1361). Format 7 marks the term that follows a time through which no two nodes ran. This entry is about the readers' side.

## The rule
A break doubts all from the last record before it. The ledger takes the term as the end of all values, and a moment also looks at the one record after its place, since a time inside a break lies just before that term.
The break begins at the latest time since the last record that is logged as it happens. The last record's own time won't do, because a returning node logs old notes.

| question | option | verdict |
| --- | --- | --- |
| Which doubt? | A new one | No. `unvouched` already said that no quorum speaks for the time. A report without a quorum now says "Can't be shown" too, where it said "Not guarded". |
| Is a search with a break partial? | Yes, as with a loss | No. `/api/log` would then refuse every range that has a power cut or an upgrade. It gets a note, as for a bypass. |
| The seal's flag | Reuse `unguarded` | No. Readers take that for a known lapse over the whole export, so a shift that ended in a power cut would lose all its values. |
| | **`break`, and `records_breaks`** | Chosen. An export has no summary, and would otherwise not know whether it is from before format 7. Both enter the digest only if one is set, so older seals hold. |
| A watched value that changed across a break | It is explained, and only `polled` | My first version. It silently ended the alarm for a change during an outage, which 0.6.0 gave. |
| | **It is `observed`, and blames nobody** | Chosen. The first poll also makes the value certain again. |

## Older records
They never get the good verdict. Their values stay certain, unless a `plant_changed` note follows, or two nodes' `started` notes are dated in the gap before one term.
Outlines store the ledger's fold, so this can't go there. A reader skims the blocks with events back to its oldest value, which is slow on a long chain, and only for times before the upgrade. Searches use the same hints (bug 2261).

## Without revisions
A layout doesn't tell a rename from a removal, and three rounds of guessing from digests each gave false lapses. Those are deleted. The time from a layout that changed names to the newest layout now can't be shown, in any format.
The plan was to end all values' certainty in that time too. I found no false value that this prevents: those from before the layout are `renamed` already, and a controller that takes a write is listed. So it changes only the verdict.

## The model
`tests/audit/truth` now has rollbacks, power cuts and a node with a wrong clock. It asks a damaged folder and a lagging one too, searches three nodes of which those are two, and searches by time as well as by index.
Its first run with a lagging node found bug 2100. Then 24 histories passed, with 3,945 certain values, 1,040 guarded reports and 1,937 refusals by the two copies that lack records.

It can fail. A chain that lacks the break after a rollback fails it, and so does one whose wrong clock is never corrected. I also took three fixes out of the readers in turn:

| without | first failing history |
| --- | --- |
| Any heed of breaks | 0 |
| The note on a search that begins while its cell is removed, which the nodes' notes of absences used to give | 4 |
| The memory of damage | 5 |

The usual run has these six histories. Set `QGATE_STATE_SEEDS` for more.

## Cost
After a full stop or an upgrade, each value is uncertain until it is written or polled again. On real nodes, a setpoint that was written once stayed certain, and its lot guarded, through a rolling restart, the leader's kill, pause, reboot and lost disk, and 12 s without a follower (`single_faults_leave_a_lot_guarded`).

On a synthetic chain of 4 million writes in an hour, in format 1, debug builds on a busy machine took these seconds of CPU, in two alternate runs each:

| question | before | after |
| --- | --- | --- |
| A state | 0.14 | 0.13 |
| A report on 10 s | 0.44 | 0.47 |
| A search of 10 s | 0.15 | 0.15 |
| The same with `--changes`, which now reads the minute before (bug 1366) | 0.21 | 0.47 |
| `--changes` on the whole chain | 52 | 50 |

That chain has few events, so it doesn't show the cost of the older records' hints.
