# 463: a pipeline under one id has a dropped write confirmed

## Found by
A model that was asked to break the fix of bug 444, on real nodes.

## How it showed
With no fault, a station kept two writes open under id 0. The second was dropped behind a slow first, and the third's answer confirmed it. Release 0.3.0 does the same.

## Cause
The fix of bug 460 keeps back only the requests that are open as one gets silence. This one came afterwards, in the room that the first's reply had made.

## Fix
A pipeline under one id that loses a reply is closed, by [the rule for one id](../one-id.md).

## Test
The cases `pipeline_confirms_dropped_write` and `unit_0_confirms_dropped_write`, and `a_missing_reply_ends_its_pipeline_once_those_ahead_have_left`.

## Cost
Such a station has to connect again after each drop that gets silence.

## Attempts
The first fix kept back the answers to requests that filled the room within 100 ms. It missed a station that waited longer or asked several units, and the third write ran unconfirmed.
Without the limit of 100 ms, a station that sends in batches would lose the first answer after its timeout, and take the second for it. On the wire, that request is the same as a late one that fills the room.
