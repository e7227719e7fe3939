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

## The second set of fixes

Three more models had about an hour each with commit 69899834, and made 29 finds. The fixes that followed were tried in the same way as before.

| the fixes | finds | made by those fixes, as their tester saw it |
| --- | --- | --- |
| Repeats and lines | 16 | most |
| Revocations, seals and halls | 15 | 9 |
| Moves, folders and addresses | 6 | 5 |
| Repairs of repeats and lines | 12 | 4, and the repairs brought back 4 older ones |
| Lapses and consent, and repairs of revocations | 17 | 7 |
| Repairs of addresses and releases | 4 | 3 |

The repairs after commit 30ec1f40 have had no trial.

- **A test's stand-in did more than the product.** Only the tests' fake node could seal an export, so no real export was sealed.
- **A node took its own kind for a witness.** A holder's own ARP counted as a station's, and one cut-off node's word ended a bypass for all three.
- **A new field made old data look changed.** A roster without halls passed for an outdated one.

Several fixes were undone instead of repaired: those of bugs 442, 1320 and 1372, and parts of 1312 and 1363.

## The last set of fixes

| fix | what it broke | who found it | outcome |
| --- | --- | --- | --- |
| 1331 | A clock step freed a resend (1900). | The simulator | Repaired |
| 1311 | One lost reply silenced a serial unit (1821). | A model's random faults | Repaired, which can cost a slow unit one write |
| 1388 | Steady askers took every probe (1880). | A testing model | Repaired |
| 1339 | A late holder gave up a shared address (1506). | A case that failed in one run of four | Repaired |
| 1361 | A lent device's values were certain again (1523). | The full set of cases | Repaired |
| 1361 | An export doubted every controller. | A testing model | Repaired, and tried by no second model |
| 1361 | A late end doubts later values (1868). | A testing model | Open |
| 1804 | Healthy stations could give a dose only once a minute. | A testing model | Left out |

A case that fails now and then was a fault of the product, and a control that had been called flaky failed every time. Running a case 20 times side by side settled both within a minute.
