# 444: a slow answer shifted a pipeline under one id

## Found by
A model that had written none of the product, on real processes. An earlier fix of this release had caused it.

## How it showed
A station kept two polls open under id 0, and sent a new one for each answer. With no fault, one answer of 150 ms gave every later poll the next one's value. Release 0.3.0 answered them in order.

## Cause
A repeat of an id after 100 ms counted as a timeout, and gave up the requests that were still open under it. [Bug 338](338-pause-shifts-a-pipeline.md) had covered only pipelines that a pause hides.

## Fix
A reply that leaves while a later request under its id is open makes room for one request, which gives up nothing. A station that waits for one answer at a time never has such room.

## Test
`a_request_that_takes_the_place_of_an_answered_one_gives_up_nothing` fails without the fix and passes with it. So does the finder's script, and that of bug 338 still passes.

## Cost
If such a station does time out on a slow device with a part of its pipeline answered, it can get the late answer, as on a direct connection.
A pipeline whose requests all come over 100 ms apart, with no answer between them, still looks like a station that times out.

## Attempts
We weighed counting the 100 ms from the last reply. That still shifts a station which pauses before it sends its next request.
