# When missing signatures mean tampering

## Problem
Two requirements pull apart. `verify` must demand two nodes' signatures, so that the owner of one node and its key can't rewrite history.
And a copy whose newest records aren't signed yet must pass. The owner can delete the peers' signatures, which makes all of a forged chain "not signed yet".

## Options
1. **Only report how far signatures reach.** The forged folder exits with 0, and a script never reads the line.
2. **Allow a number of unsigned records.** A second is 800 records in one cell and 200,000 in another.
3. **Allow a span of time.** A cell that is killed just after a write, and writes again the next day, has a day between two unsigned records. So does a clock step.
4. **Count the different seconds in which unsigned writes were forwarded.** Each was a second in which two nodes were up and should have signed.

## Choice
4, with a limit of 30. It counts only forwarded writes, because writes refused during an outage are logged in one burst afterwards, with their old times. The others were ruled out by reasoning, not by a test.

What it leaves open: a forger with one key can invent the last 30 busy seconds of that node's own copy, or a chain in which all is dropped or happens at once. `verify` then says that those records
aren't signed, and any second copy or a witness exposes them. A node that had just caught up failed on its own until its peers' heads arrived, so `verify` now waits up to 3 s for them.
Beside three running nodes at 30,000 writes a second, with a witness and three archivers going, 49 runs of `verify` raised no alarm.

Clocks that differ give one second several names, so the count is also bounded by the seconds that pass on any one node's clock. A forger who uses three clocks can stretch the limit to about 90 s.
`log` notes any line past the stored heads, and `verify` checks those heads whenever they would hide that note.

## Which heads to keep
Three heads a second are 350 bytes, which in a cell with one write a second is ten times the rest. A later head covers all earlier records, so old ones only help to locate a rewrite
and to end an export. We keep one for each node and block, at 0.16 bytes a write. At first that was the block's first head. An archive then ended up to a whole block after its last signature, which in a quiet cell is hours and would
fail the rule above. Now it's the last. For the same reason the archiver won't end an archive on a segment whose heads its node missed while it was down.

A signature takes as long to check as some hundreds of records. So `verify` compares every head's hash, but checks only the signatures that decide something: in each segment, each node's last that agrees and the first that doesn't.

## What failed
- The count took each write's first outcome, while `log` shows its last. A forger who put `in_doubt` before every outcome had a whole rewritten chain pass as unsigned but new, with `log` unchanged. Only final outcomes count now.
- Nodes sign different lengths, so an export runs to the longer of two heads. The first version then showed the records between them, for which only one node vouches, and its own check called such an export unsigned.
  A test with unequal heads found it. Those records now only lead to the second head, and are never shown.
- A cut export was reported as "unsigned" where it should have said "cut", which the Python verifier got right.
- We first meant to hold every copy against the heads of all folders. The forger's own false heads would then condemn the honest copies. Each copy answers for the heads in its own folder and a witness's; between copies, signatures decide, and then the majority.
