# 4058: an export holds other lots, and refuses a state of its own time

It is open, and no fix has been tried.

## Found by
Models that had written none of the product, on real processes of 0.7.0.

## What is known
| how it showed | cause | a likely fix |
| --- | --- | --- |
| Once its range is a minute old, the export of 5 writes holds about 540. `qgate log` hides the surplus from its sender. | A block of 4,096 records keeps only each node's last head. | Have two nodes sign a head at the range's end. |
| If stations use two nodes, `state` and `report` say that an export "covers only" a time that includes the one asked for. | `reaches_archive` wants a record of every node before that time. | Go by the time that the export proves. |

The two verifiers also disagreed on some odd headers.

## Test
`export_refuses_a_state_of_its_own_time` is expected to fail. The first row takes over a minute to show, and has no test.
