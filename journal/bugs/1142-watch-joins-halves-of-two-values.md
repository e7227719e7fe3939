# 1142: `watch` joined the halves of two values

## Found by
A model that tried the new feature from the manual, with no fault.

## How it showed
A 32-bit setpoint went from 65,000 to 65,500 and 66,000 within 10 s at the panel. `state` and the report gave 131,036, as certain.
A string that changed at both ends showed in the report with only its first change.

## Cause
The watch judges registers, and knows nothing of tags. The low word had been logged and was resting, so the second change logged the high word alone.
The string's unchanged middle split its change into two records, and the report looked at the value between them. Our tests had only 16-bit values.

## Options

| option | verdict |
| --- | --- |
| Log the whole run of neighbouring watched addresses. | Twenty unchanged setpoints would lose their authors, and one heartbeat among them would keep all from being logged. |
| Give the watch the tags. | A plant may have none, and a later list may join other registers. |
| Log all the changes of one answer or none, and have the report read one poll's records as one step. | Chosen. |

A resting address is now logged again if another in the same answer changes. The cell's pace still bounds the records, but one answer can overdraw the
burst by up to 62. A value that a station reads in two polls can still be logged in two steps, as it can be read in two.

Our first version also held a whole answer back while an earlier record was being committed, so changes of neighbouring registers merged into fewer records, and a test of the pace failed. A value that is on its way into the chain now counts as no change.

## A second way in
Two more models found that a device which limits a value just after a write still gave a value that it never held. The write had repeated one word, which was judged at once, and changed the other, which was judged a timeout later.
Now the registers of one write are judged from one time on. And a change waits while a register within three of it differs but can't be judged. Holding the whole answer back would have let one busy register hide every change.
The tests are `watch_logs_half_after_a_write` and `no_register_is_logged_while_the_rest_of_its_value_cannot_be_judged`.

The fix of [bug 1122](1122-watch-joins-a-word-to-an-old-one.md) has since replaced the wait and its unit test, and the rule of all or none.
