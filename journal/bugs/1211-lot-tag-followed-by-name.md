# 1211: a lot's tag was followed by its controller's name, and not by its device

## Found by
A model that had written none of the code, on real nodes.

## How it showed
Two ovens behind a gateway shared a lot tag without a unit id. A new lot in one ended the other's, whose report then lacked its later changes. And a lot never ended if its controller was renamed while it ran.

## Cause
The search kept one id for each controller's name and tag.

## Fix
It follows the tag in each unit that was written. A controller whose name is gone from a revision is the one that has its address there.

## Tests
`each_unit_of_a_gateway_has_a_lot_of_its_own` and `a_lot_is_followed_through_its_controllers_new_name_but_not_past_a_missing_list` in `tests/audit/report.rs`.

## A new name and address at once
Nothing then shows that it is the same device. If no tag of the new list can be matched to the old one, the page said that the lot had not ended. It now says that its end can't be shown (`a_lot_whose_controller_gets_a_new_name_and_address_has_no_end_that_can_be_shown`).
