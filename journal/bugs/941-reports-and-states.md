# 941: a report or a state claimed more than the log shows

## Found by
A model that had written none of the code, on real nodes. Each case repeated, and passed without its trigger.

## How it showed, why, and the fix
| case | cause | fix |
| --- | --- | --- |
| A node was cut off until a lot had ended. That page said "None was dropped", and the next had the dropped writes. | A report chose records by their place in the chain, and such a node logs its refusals when it returns. | Drops and notes are chosen by their time, wherever they lie. A drop among a period's records that is dated outside it is only counted, in a sentence of its own, so that a wrong clock can't hide it. |
| `report --lot --from` found no lot in a chain without writes. | The same: a period's records began at its first write. | The same. |
| A revision gave a controller another `address`, and `state` still called the old device's values certain. | The leader logged the new list of controllers only before its next write. | It logs the list as soon as it has it. |
| A passed connection changed a device that was listed as two controllers, and the other's values stayed certain. | Records have only the controller's name. | `state` takes the addresses from the revision in force. A passed connection counts for every controller on its host, and a write for every controller with its address. |
| A tag was written under unit 255 and set back under unit 1. Its row showed no change. | A row followed one unit id, and each id had only got a value that it already had. | A row follows every write that may reach it, and counts those changes apart: "0, or 2 or more". Such a write may also begin a lot, but ends none. |
| All three disks were replaced in turn, and `state` left out the archived values, with a note. | A new disk's outlines begin with its own first record, and the archive had none. | See [outlines in the archive](../outlines-states-and-lots.md#outlines-in-the-archive). |

A lot also ended early at a comment on an older lot, or at a doubtful write of its tag, and it never ended once its tag had been renamed.

## Tests
In `tests/audit/report.rs`: `drops_and_notes_belong_to_the_period_of_their_time`, `a_comment_on_an_older_lot_ends_no_lot` and `a_tags_row_has_the_writes_under_another_unit_id`.
Also `what_reaches_a_device_under_another_controllers_name_leaves_doubt` in `tests/audit/state.rs`, `a_new_disk_gets_the_archived_values_and_reads_no_more_than_it_must` in `tests/audit/outlines.rs`, and `no_value_is_certain_once_its_controller_has_another_address` in `tests/node/state.rs`.

## Attempts
The first fix of the drops added those after a period's last record. It missed those before the first, such as a denied write at the start of a quiet shift, and it left each late drop in the next lot too.

We first took the changed `address` for a fault of the ledger. The ledger was right, and the record was missing.

Letting a passed connection put a whole cell in doubt would need no addresses. But one panel that is always connected would then leave nothing certain in its cell.

## What remains
A report can't have the drops of a node that hasn't returned yet. A device that is listed in two cells, or under two different addresses, still counts as two devices.
