# 1864: a lapse whose note came late left a stale old value

## Found by
A model that had written none of the code, on real nodes.

## How it showed
An oven left the plant file in an outage, was set to 200, and returned. A write of 300 was logged before the node's notes of that. `--changes` and the report gave 100 as its old value.

## Cause
Readers ended old values at the notes' place in the chain, and a note may lie long after its time.

## Fix
A search gives no old value to a write between a lapse's beginning and the first note of its end. States and reports doubt a value if a noted lapse ended after its write. A second node's late note of the same lapse changes neither.

## Test
`a_lapse_ends_old_values_at_its_time_however_late_its_first_note_is`.

## Cost
A search for changes reads the events of its range once more. A feed that keeps up has sent its line before the note exists, so only the `unguarded` event corrects it.
