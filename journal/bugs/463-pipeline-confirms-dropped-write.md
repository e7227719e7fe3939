# 463: a pipeline under one id has a dropped write confirmed

## Found by
A model that was asked to break the fix of bug 444, on real nodes.

## How it showed
With no fault, a station kept two writes open under id 0. The second was dropped behind a slow first, and the third's answer confirmed it. Release 0.3.0 does the same.

## Cause
The fix of bug 460 keeps back only the requests that are open as one gets silence. This one came afterwards, in the room that the first's reply had made.

## Fix
While a pipeline of one unit has lost its newest request and has room, the requests that come within 100 ms get no answer. Its station then times out.

## Test
`a_request_that_promptly_fills_a_pipeline_with_a_gap_gets_no_reply` covers the rule, and the finder's script fails without the fix and passes with it.
The bug stays open for a station that waits longer before it fills the room, and the case `pipeline_confirms_dropped_write` is expected to fail.
The first rule took unit 0 for a broadcast. It now does so only with `broadcast_unit_0`, and `unit_0_confirms_dropped_write` fails without that and passes with it.

## Cost
The third write runs and is not confirmed, so a retry of it runs again.
A fixed-id station that broadcasts without `broadcast_unit_0` can lose the answer to a poll that follows within 100 ms.

## Attempts
Without the limit of 100 ms, a station that sends in batches would lose the first answer after its timeout, and take the second for it. On the wire, that request is the same as a late one that fills the room.
