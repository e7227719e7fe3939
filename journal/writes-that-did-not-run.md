# Marking a value whose latest write didn't run

## The problem
A value can be certain, and still not be what the plant asked for (bug 2102). The write that was dropped may lie any distance before the lot that suffered from it.

## Options
These were weighed by reasoning.

| option | verdict |
| --- | --- |
| List the drops of some minutes before a lot | No. That is a threshold, and a setpoint can be a day old. |
| Call the value uncertain | No. It is certain, and that is the bad news. |
| Search back from each value for drops | No. It reads to the oldest value's write, which may be archived. |
| A field in each slot of the ledger | No. A tag whose only write was dropped has no slot, and new slots would make older outlines false. |
| **A map beside each device, in a third part of the outline's entry** | Chosen. A write that runs takes its bits out of the map. Older outlines lack it, and compare as equal. |

## Drops are logged out of order
A cut-off node logs its drops when it returns, and a time's place in the chain passes over drops. So the ledger at that place can lack a drop from before the time, and have one from after it that has replaced an earlier mark.
A moment therefore adds the drops that are dated by its time from later blocks. If it holds a later one, it starts again from the last record that was surely logged by then, which costs a second fold.

## What counts
A dropped or rejected write counts, denied ones too, since a setpoint beyond its limit spoils a lot just the same. A repeat of a certain value doesn't. An address without a value shows only if it has a tag, so a scanner's refused sweep adds no line.

## Cost
A confirmed write looks up one range of a map that is nearly always empty. I didn't measure that by itself.
