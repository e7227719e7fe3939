# A move of the lead for load cost a serial line its writes

## Found by
A model that was asked to break the first fixes.

## How it showed
A report job on another node drew the lead back and forth, and 30 of 320 writes were dropped.

## Cause
A line without ids is silent for a timeout after each change of leader, and the choice of leader took no account of that.

## Fix
Load alone doesn't move the lead of a cell with a controller that takes only one node: one without ids, or with `max_connections = 1`.

## Test
`load_alone_is_no_reason_for_a_costly_move`.

## Cost
Such a cell's requests may be relayed for good. A planned stop, and the lead's return afterwards, still cost the silence.

## Attempts
Sparing that silence needs the old leader's word that nothing is owed, which the protocol doesn't carry.
