# What the fixes of 0.6.0 broke

Each group of fixes went to a model that had written none of it. It had the changes, both programs and up to 30 minutes, and showed each find on real processes.

| the fixes | finds | of which 0.5.0 didn't have |
| --- | --- | --- |
| Names, lines without ids and bypasses | 10 | 3 |
| Receipts and repeats | 6 | 1 |
| Revocations, limits and rival revisions | 8 | not counted |
| Outdated folders, pruning and the feed | 8 | 4 |
| Guarded time, lots and clocks | 13 | 9 |
| Missed revisions, and consent to a new chain | 9 | 3 |
| Further fixes of the lines | 9 | 7 |
| Repairs of folders, limits and repeats | 9 | 7 |
| Repairs of the lines and of consent, and hung disks | 6 | 5 |
| Repairs of the auditor's answers and of revocations | 9 | 8 |

Every fix had passed its own test and its finder's script by then. Still, more than half of the finds were made by the fixes, and the share rose for repairs of repairs.
The last three rows' repairs have had no such trial. No tester lost a confirmed write in a run with random faults. The bugs' files have the finds.

## What the new bugs had in common

- **They needed an upgraded plant.** The tests began from new chains and new files. Refused writes turned `in_doubt` only on a chain of 0.5.0, and a stored list of revocations shut every station out.
- **The evidence that a rule demanded never came from a sound device.** A write-only device never concluded the check for echoes, and one that refuses function 8 lost its connection each time.
- **A sign meant less than its name.** `SlowDisk` means one slow flush, and was taken for a hung disk. A gap in the revisions' numbers was taken for a missed revision, though another hall's trial makes one.
- **A rule had a twin.** The node's reserve of open files grew, and the doctor's own formula didn't.

So try each new refusal on a plant that 0.5.0 has run, and on the healthy case that looks most like the fault.
