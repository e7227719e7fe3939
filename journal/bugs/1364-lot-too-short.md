# 1364: a lot's report began too late or ended too early

## Found by
A model that had written none of the code, on real nodes of 0.5.0.

## How it showed
In nine ways, a report said that nothing had changed in a lot whose oven went to 260 °C. A lot whose tag moved never ended (bug 1211).

## Cause
The first sight of an id was taken for its beginning, and any answer for a confirmation. A tag was followed by its name and address.

## Fix
A lot begins at the first lapse since its tag last held another id, and its records where that time lies. A tag is followed through renames and moves, and a former address only ends its lot. A write under another name or unit id begins a lot, which ends once each such way has had another id. Lots are compared in lower case, and a note that is dated before the last beginning ends nothing.

## Test
`tests/audit/lots.rs`. Seven of its tests were seen to fail on 0.5.0.

## Cost
If a station writes each id only once, a tool's connection during one lot also marks the next as not guarded.

## Attempts that failed
A second model broke the first fix in three ways. An end note cut off a rework under the same id, so a later write of the id now overrules the note. And a lot remembered only one other unit as its giver, so two such units, or a `--from` inside the lot, kept it open for ever.
The same model found that the tag's earlier value was looked for only under the present name, and under the newest of any unit id. So a lot after a rename began at the oldest release, or too late with `--from`.
Tester f10 found two regressions, and `lots.rs` has a test of each. The search under former names took a removed neighbour's register for the lot, so it now passes over a controller that had another address. And any change of the cell's controllers counted as the tag's first listing, which hid an earlier release from the first lot. A tag that stays in place now keeps its first listing (`listed_since`).
