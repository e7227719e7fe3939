# 2221: a follower in a quiet cell kept a bypass to itself

## Found by
A model that wrote the simulator's first test of [the rule for bypasses](../bypasses.md), before that rule was released.

## How it showed
A follower came back from a cut, and then heard a spare with a controller's address, which no other node heard. It logged nothing, and a report said that the gate had seen no bypass. That lasted until the cell's next record, which can take ten minutes.

## Cause
A node notes nothing until it has caught up, and a follower counted as caught up only if its last record had come by the stream. After a fetch, none has.

## Fix
It also counts if its whole log is known to be the leader's, and hasn't grown between two looks, which are a second apart. A fetch that stalls for that long could make it repeat a note, which only adds doubt.

## Test
The case `quiet_follower_keeps_a_bypass_to_itself`, and the two tests of bypasses in the simulator's `addresses.rs`. All three failed before.
