# 1358: other programs' lists of tags are misread in silence

## Found by
A model that had written none of the product, on the released program.

## How it showed
Stored limits were enforced as scaled ones, so 600 °C passed and 45 °C was dropped. `UINT`, `Long` and `string[8]` had half their width, an offset in a block was added to the values, short references counted from 0, and `0: Off 1: Heat` was one state.

## Cause
Each synonym had one meaning in the reader, and several in the field.

## Fix
Each such word is refused until the list or an option settles it. `--type` and `--limits` are new. Any column of addresses in another program's list is in doubt unless it holds a 0 or six digits, which goes beyond the dialect that showed it.

## Test
`what_makers_mean_differently_is_refused_until_an_option_settles_it`. The test of word orders took `Long` for 32 bits without Kepware's columns, and now gives `--type`.

## Cost
Some lists that 0.5.0 read rightly by luck now need an option or a title.

## Attempts
At first only `dint` showed that `int` was the IEC type, which refused a sound list of `INT`, `REAL` and `BOOL`. The first form also refused `Name,Address` with `--controller`, which the manual has always counted from 0, so those very titles still do. The synonyms can't simply be deleted, since stored revisions have them. [The design](../files-that-guard.md) has the options.
