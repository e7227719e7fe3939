# 4408: a report vouched for an absence that began with the first revision

## Found by
A model that read the fix of 4055, and tried it on real processes.

## How it showed
The first `apply` took a controller out, and the second put it back. A report on the time between said that the gate ran throughout, which 0.7.0 did not.

## Cause
Absences came from comparing the revisions' lists, and there is none before the first.

## Fix
If a layout beside the first revision says that a name may be gone, each controller that is added later counts as absent from there. So a rename in the first revision errs towards doubt.

## Test
`first_revision_hides_an_absence`
