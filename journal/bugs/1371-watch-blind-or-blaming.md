# 1371: `watch` is blind after a restart, and blames a panel for a rounded value

## Found by
A model that read the manual and the journal.

## How it showed
A device that rounds a written value gets an `observed` event. After a restart, polls are ignored for a minute if the last write has no answer, and a change in an outage is only `polled` if any controller had a passed connection.

## Cause
The chain doesn't say what a device makes of a value. The summary lacks an unanswered write's addresses, and the ledger's fold doesn't know which controllers share a host.

## Fix
Two histories look the same: a device takes 23 and holds 20, or it holds 23 until a panel sets 20 before the next poll. A first attempt excused the value, and lost real alarms.
Now the event stays `observed`, and its author is "holds another value than was written". The record needs no new field. Its `since` is the write's own time until a poll has shown that value, so a reader can tell. A repeat no longer moves that time.

In the minute after a restart the leader logs what polls show. Readers judge the first poll by the unanswered write, whose addresses they know. A later change in that minute is only `polled`.

## A connection to another controller
That used to explain any change that a restarted leader's first poll showed, which was then only `polled`. Now only a connection to the controller itself does. After one to another, the change is an alarm whose author is "holds another value than was written", which is true whether or not the two share a host.
Counting by hosts would have needed them in the records, since the fold that outlines store has no plant file. A flag from the leader would have been false after a controller had left the host. The cost is an alarm that a running leader wouldn't raise, if the connection went to another port of the same host.

## Test
`a_value_that_the_device_may_have_rounded_accuses_nobody` in `tests/audit/polls.rs`, and in the watch's own tests `a_record_says_whether_any_poll_had_shown_the_written_value` and the one after it.
They replace two expected failures, which asked the leader for no alarm and for no blindness.
`a_connection_that_was_passed_to_another_controller_silences_no_alarm` failed before the last change.
