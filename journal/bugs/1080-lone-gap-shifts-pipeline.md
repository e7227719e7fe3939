# 1080: a pipeline that showed itself only after a gap stayed a reply behind

## Found by
The simulator's checker `TrueConfirmations`, with `--repeats` in the seeds 54426628 and 54346486 of 093ef182. A model traced them.

## How it showed
A station went by order under one id. A write that was alone on its connection got no reply, and the station's next batch came on a timer. It took that batch's first confirmation for the old write's, and stayed one behind.

## Cause
A session closed at a gap only if it had already seen two requests open under one id. If it saw the pipeline after the gap, it had forgotten the gap.

## Fix
The order no longer matters. A session remembers that a request has followed one without a reply under its id. If two are then open together, neither gets a reply and the connection closes.

## Test
`pipeline_whose_first_write_was_dropped_alone_takes_no_later_confirmation_for_it` and the case `lone_gap_shifts_pipeline` fail without the fix and pass with it.

## Cost
The first write of that batch may run and go unconfirmed. A station that waits for each reply pays nothing.

## Attempts
A station that sends single requests on a timer never shows a pipeline, so that stays an assumption. Closing after every silence would end it, and would cost a scan a connection for each dead unit.
