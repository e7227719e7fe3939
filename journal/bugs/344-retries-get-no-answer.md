# 344: A client's retries get no answer from a device that is slower than its timeout

## Found by
A model that had written none of the product, as it tried the clients.

## How it showed
pymodbus had a timeout of 0.5 s, and the device took 0.6 s. Every call failed, and a write ran twice. Directly, and through 0.3.0, the first answer came during the first retry, and the call succeeded.

## Cause
The fix of bug 248 took any repeated id for a new request that gave up the earlier ones. So each retry had the answer to the try before it kept back.

## Fix
The tries of one frame on one connection count as one request, which gets one reply. Any try's answer will do if the id changed with the first try, or if that opened the connection.
That also holds for tries that lie unread as the answer leaves.

## Test
`the_first_answer_does_for_a_retry_unless_its_station_has_one_id_for_everything` and `a_retry_s_own_answer_is_not_taken_for_the_next_request_s`. The finder's script fails without the fix, and passes with it.
Those tests don't build without the fix. The case `retries_outrun_slow_device` does: it fails on ffd979b, and passes with the fix.

## Cost
A hash of each request. A station that speaks RTU, or has been seen to keep its id, still needs a timeout that is longer than the device takes.

## Attempts
Giving every identical frame the first answer would serve those stations too. But there the frame may be a new command, which an older run would confirm after another station had changed the register.
Sending each try's answer, as the device would, leaves a station one answer behind if its opening id turns out to be its only one.
