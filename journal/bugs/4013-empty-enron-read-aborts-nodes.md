# 4013: one poll aborted each leader in turn

## Found by
A model that had not written the product, testing 9187eef8.

## How it showed
With `enron` and `watch`, a read of no registers got the answer `03 00`, and the leader aborted. So did the next, and their other cells went with them.

## Cause
Two functions read the same request differently. To `reply_length` a quantity of 0 was no registers, and to `Span::read_by` it was one. The watch then indexed past the answer.

## Fix
`Reading` pairs a read with its answer once, and gives each value as an `Option`. The `modbus` crate and the rules' `effect.rs` deny `clippy::indexing_slicing`. `Span::read_by` still gives one register for such a read, so that `logged_reads` goes on matching.

By reading, we also mended two additions that overflow in checked builds, on an altered index and at address 65,535.

## Test
`empty_enron_read_aborts_nodes`, and `odd_requests_answers_and_settings_cause_no_panic`, which the planted `empty-read-has-a-value` must fail.

## The fuzzer
`qgate-sim run --odd` draws a controller's settings, its stations' requests and its answers so that they mostly just fit, and runs them through the random faults. Purely random bytes would rarely pass the first check.
Its first 20,000 seeds sent 5.4 million requests. Two panicked, both in the simulator's own books, where a spoilt RTU frame had passed for two.

## Left
The device's line and the station's framing still index a PDU's first byte, which every frame has, and the lint isn't on there. The simulator's line speaks no RTU, so the fuzzer doesn't reach that codec, and it draws no station rules.
