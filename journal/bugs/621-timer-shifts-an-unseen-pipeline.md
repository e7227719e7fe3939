# 621: a timer shifts a pipeline that its node never saw

## Found by
The simulator's checker `TrueConfirmations`, in about one seed in 100,000 for equal frames.

## How it showed
A station goes by order under one id, and sends its next batch on a timer. A write of its first batch gets no reply, and the connection stays open. The station takes the next batch's first answer for that write's.

## Cause
A session closes a connection at a gap only once it has had two requests open. It has had only one if the other was a broadcast, was answered before the node read the next, or had the same bytes and passed for a retry.
Two equal frames pass for a write and its retry if they come 100 ms apart, or if the node reads them together and can't date them, as after a pause. One seed had no pause, and we didn't trace why its frames were dated so early.

## Fix
If a request's first two tries came together and it has no id of its own, the next request under that id closes the connection. A station that counts never sends one.
A station with a fixed id pays a reconnection and one request if it sent both tries inside a pause, as it already did for two different frames.

That left an equal second frame which the network holds up for 100 ms. We had thought that closing on those would close on every retry under a fixed id. But a station whose timeout is above `timeout_ms` retries a request that has ended, and the held frame meets one that is still open.
So the next request also closes the connection if the second try came before the first had ended. The seed without a pause was most likely this case: we traced one like it, in which TCP had lost the second frame.

A station with a fixed id now pays that reconnection whenever it times out before the gate does and retries on the same connection. It already did if it sent any other request then.
A second frame that comes only after the first was dropped stays an assumption, unless [the pipeline shows itself later](1080-lone-gap-shifts-pipeline.md).

## Test
`timer_shifts_no_pipeline_whose_first_frames_were_equal_and_read_after_a_pause` now passes. A real node showed the same fault after a pause of 0.8 s, and now closes.
`no_pipeline_is_shifted_by_an_equal_second_frame_that_the_network_held_up` and the case `held_frame_shifts_pipeline` fail without the second fix and pass with it.
