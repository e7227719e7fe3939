# 1264: a write is dated up to 2 ms early during a planned stop

## Found by
[The second check of 0.5.0](../check-of-0.5.0.md#the-second-check), which allows 1 ms.

## How it showed
Of 3.2 million writes in two rounds, two were dated 1.3 and 1.8 ms before they were sent. Both came to a floating address whose holder was being stopped, and both were forwarded in time.

## Cause
By reading, `Input::restore` dates a carried request by its age and by the earliest moment at which the snapshot can have been made. That caution is right for the deadline, and too early for the record. Nothing shows that the two writes above took this path.

## Fix
None. The snapshot was made to carry each piece's date, which the new node took if it lay within the bounds of its own clock. Wall clocks that differ by a few milliseconds then understated the wait by up to 5 ms (`--scans 8500423`), so that was undone.
The seeds whose logged wait is 3 ms too long, `--scans 5003218` and `--repeats 5003116`, are both such handovers.

## Test
`a_request_keeps_its_date_though_its_deadline_goes_by_a_cautious_time` in `session/src/input/passage.rs` is expected to fail.
