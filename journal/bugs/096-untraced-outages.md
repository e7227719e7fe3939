# 96: some outages were never traced

## Found by
A model that read the journal of commit 49e09ef for failures that had never been traced.

## How it showed
Writes stopped for 10.5 s after two nodes lost power. Some holds lasted over a second despite a source address, and
faults that should cost nothing left gaps of 123 to 346 ms.

## Cause
Unknown. Bugs 70, 71, 72, 124 and 199 could each explain some, and none has been tied to one.

## Fix
None yet. Fresh seeds of the simulator have left three more leads, which were seen at about commit 0eef889 and shift
with each change:
- Seed 201433 served writes again after 3.2 s, against a limit of 2.5. One controller got only reads for that time, so
  the longer probe of bug 27 is suspected.
- Seed 164982 held 2.5 MB for one cell at rest, against a limit of 2 MiB. The minute for which writes are now remembered
  is suspected.
- In seed 71010733 a frame that followed a poll was dropped as a duplicate, and its next try got a lost node's answer.

## Test
None.

## Cost
None.

## Attempts
The old loads have not been run again.
