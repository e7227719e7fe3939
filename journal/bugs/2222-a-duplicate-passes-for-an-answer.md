# 2222: a duplicate of an old acknowledgement passes for a probe's answer

## Found by
A model that ran the finder's script for [bug 1322](1322-abandoned-command-passes-the-probes.md) again. 0.6.0 passes it.

## How it showed
A station's cable stalled under a write. After 0.2 s the network delivered one copy of an earlier acknowledgement. The write ran when it was 0.55 s old, past the station's timeout, and after another station's newer one.

## Cause
[The proof of age](../a-write-proves-its-age.md) counts each segment without data as the answer to the oldest probe that is owed one. So one duplicate dates the proof to a probe that left during the stall.

## Fix
None yet.

## Test
`a_duplicate_of_an_old_acknowledgement_hides_no_stall` is expected to fail.

## Attempts
None. 0.6.0 told the two apart for stacks that report each probe as a duplicate, by the kernel's count of those reports.
