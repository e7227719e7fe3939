# Reading other programs' tag lists

## Problem
The reader ignored the columns that it didn't know. Exports give a scale as `Transform`, as two ranges, or as a `Gain` that divides, so the log showed 2300 V for 230 V and said nothing.
Coils above 9999 were taken for inputs and skipped in silence. And one string in a list refused all of it, a line at a time.

## Options
- **Learn each program's format.** There is no end to them, and the next unknown column is again a wrong value.
- **Warn about unknown columns.** The warning appears when the list is checked, and the wrong value months later in an audit.
- **Refuse whatever could change a value, and make the cure cheap.** We chose this.

## The rule
Each filled column is understood, or its title consists only of words that can't bear on a value, or the list is refused. A row that can have no tag is skipped and listed, since a plain register misleads nobody.
The numbering is decided once for the whole column, by its title or by a number of six digits. All problems come at once, grouped by their message, so that 2,000 alike rows make one line.

Options of `qgate tags` retitle columns and supply the controller, and `--csv` writes the result in one unambiguous form. The alternative was a list and its options for each controller in the plant file.
That would have put a second table format into the plant file, the bundles and every node's cache, for something that is done once.

## Wrong guesses
- One harmless word doesn't make a title harmless: `Default scale` and `Bit location` both have one.
- `Offset` is the address on the wire in many register maps, and would have been added to each value. It is refused when it tracks the addresses.
- `40030.0` is a whole number that a spreadsheet wrote, unless the type is `bool`. Then it is bit 0.
