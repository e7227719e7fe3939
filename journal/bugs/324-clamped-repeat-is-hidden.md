# 324: `--changes` hid a repeat that the device had clamped

## Found by
A model that had written none of the product gave the lead. A second model confirmed it with the test below.

## How it showed
A station wrote 100 twice. The device took the first, and answered the second with 80. `--changes` and the feed left the second out, though it had changed the register.

## Cause
The answer was used to judge what a write left for the next one, and not to judge the write itself.

## Fix
A write is a mere repeat only if it has no answer, an exception, or the answer that Modbus prescribes.

## Test
`a_repeat_is_shown_if_its_answer_has_another_value` in `tests/audit/changes.rs`, which fails without the fix.

## Cost
None. A device that always answers oddly had all its writes shown already, since it leaves no certain value.

## Attempts
None failed.
