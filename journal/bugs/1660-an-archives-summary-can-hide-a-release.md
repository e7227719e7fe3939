# 1660: an archive's summary could be edited to hide a release

## Found by
The model that was fixing bug 1363, as it listed the parts of an archive that nobody signs.

## How it showed
By reading. Each segment begins with a summary, from which readers take earlier releases, passed connections and the revision. `verify` compared only its hash with the records.

## Cause
Summaries once served only a node's start, and readers came to use them later.

## Fix
`verify` folds each archived segment, and compares those fields with the next summary. Of the clocks' steps back it compares only whether there were any. Nothing can check the first summary of a pruned archive.

`tools/verify.py` does the same with its own decoder and fold. It reads all six formats from one table of shapes.

## Test
`a_summary_that_hides_a_release_is_not_intact` and `python_finds_a_summary_that_hides_a_release`. Their past has passed connections, a revision, a layout, a step of the clock and 71 releases, and the sound archive must pass first.

## Cost
An archive's records are unpacked twice. I measured no times. The Python verifier grew by about 160 lines.

## Attempts
None failed.
