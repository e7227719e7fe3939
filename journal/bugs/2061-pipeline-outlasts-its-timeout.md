# 2061: a slow controller with a pipeline got almost no write, and was called hung

## Found by
A model that ran a fault campaign on real processes, and didn't trace it.

## How it showed
A controller that takes 110 ms for each request, with `max_in_flight = 4` and `timeout_ms = 200`, got 10 of about 570 writes.

## Cause
A request's timeout runs from its sending, and the device serves them in turn. So the first of four was answered, and the other three timed out together. Three silences pass for a hang, so the line reset the connection. An unanswered write then held the next ones until six reads had been answered, and the next four requests began it all again.

## Fix
A timeout may come when the device has just answered an earlier request, and at that pace couldn't have answered this one in time. The line then keeps no more in flight than fit into the timeout, with one turn to spare. The limit rises as the device's answers get quicker.

## Test
`a_device_gets_no_more_requests_at_once_than_it_answers_within_its_timeout` fails without the fix. `one_that_answers_them_all_together_keeps_its_pipeline_through_a_stall` is its control.

## Cost
Each leader learns that from one round of timeouts. Writes then wait in the gate, where their deadline holds, so such a device needs the `deadline_ms` that `status` names.

## Attempts
Both were rejected by argument. Starting each timeout at the answer before it would leave a write in the device after its station had been given silence, and a read-back on another connection could pass it. Dividing the timeout by the usual answer time, with no timeout as evidence, would take the pipeline from a distant device that needs it.
