# 460: a poll that gets silence shifts a pipeline under one id

## Found by
A model that was asked to break the latest fixes, on real nodes.

## How it showed
A station kept two polls of a slow device open under id 0. After a stop, a kill or a blip, every later poll had the next one's value, in 20 of 24 rounds. A pause of its node did the same to a batch of three.

## Cause
The older poll had been held up for 300 ms and got silence, and the younger was answered.

## Fix
A request that ends without a reply has the open ones behind it kept back, if they have its id and its unit.

## Test
`a_request_that_gets_silence_takes_the_rest_of_its_pipeline_with_it` fails without the fix and passes with it. So does the finder's script.

## Cost
Such a station times out once, even at a planned stop, which release 0.3.0 rode out. A pipeline that mixes units, or asks unit 0, is not covered.

## Attempts
Covering all units would cost a station that tells replies apart by their unit every answer behind a dead one.
The first version looked only at the newest request's unit, and another model found that this hit a batch which ends with the dead unit. `a_dead_unit_s_silence_spares_the_other_units_of_its_batch` shows that, and is marked as expected to fail. Sparing any mix of units mended it, but gave [wrong answers](475-mixed-units-shift-a-pipeline.md), and was undone.
