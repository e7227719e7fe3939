# 460: a poll that gets silence shifts a pipeline under one id

## Found by
A model that was asked to break the latest fixes, on real nodes.

## How it showed
A station kept two polls of a slow device open under id 0. After a stop, a kill or a blip, every later poll had the next one's value, in 20 of 24 rounds. A pause of its node did the same to a batch of three.

## Cause
The older poll had been held up for 300 ms and got silence, and the younger was answered.

## Fix
A request that ends without a reply ends its pipeline and its connection, by [the rule for one id](../one-id.md).

## Test
`a_missing_reply_ends_its_pipeline_once_those_ahead_have_left`.

## Cost
A batch under one id loses the answers behind a dead unit. That is the specified behaviour, since nothing shows whether a station goes by unit or by order.

## Attempts
The first fix kept the connection, and kept back the replies behind the gap if the newest request had its unit. That hit a batch which ends with a dead unit, and missed other mixes of units.
Sparing any mix gave [wrong answers](475-mixed-units-shift-a-pipeline.md), and was undone.
