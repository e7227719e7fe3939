# 96: some outages were never traced

## Found by
A model that read the journal of commit 49e09ef for failures that had never been traced.

## How it showed
Writes stopped for 10.5 s after two nodes lost power. Some holds lasted over a second despite a source address, and
faults that should cost nothing left gaps of 123 to 346 ms.

## Cause
Unknown. Bugs 70, 71, 72, 124 and 199 could each explain some, and none has been tied to one.

## Fix
None yet for the outages on real processes. Three seeds of the simulator that failed at commit 0eef889 were traced there:
- Seed 201433 served writes again only after 3.2 s. Word of a stall went round the nodes and pushed its hold's end ahead, which is
  [bug 199](199-hold-never-ends.md). With that fix alone, the seed passes at that commit. The probe was wrongly suspected.
- Seed 164982 held 2.5 MB of writes in doubt, and led to [bug 262](262-copied-history-forgets-lost-writes.md).
- Seed 71010733 is [bug 260](260-new-command-gets-lost-answer.md).

## Test
None.

## Cost
None.

## Attempts
The old loads have not been run again.
