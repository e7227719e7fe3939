# 1264: a write is dated up to 2 ms early during a planned stop

## Found by
[The second check of 0.5.0](../check-of-0.5.0.md#the-second-check), which allows 1 ms.

## How it showed
Of 3.2 million writes in two rounds, two were dated 1.3 and 1.8 ms before they were sent. Both came to a floating address whose holder was being stopped, and both were forwarded in time.

## Cause
By reading, `Input::restore` dates a carried request by its age and by the earliest moment at which the snapshot can have been made. That caution is right for the deadline, and too early for the record. Nothing shows that the two writes above took this path.

## Fix
A moved request is dated by the latest moment at which the snapshot can have been made, and its wait counts from there. Its deadline still goes by the earliest, and `early_ms` states the difference. That compares no wall clocks.
The simulator now lets a wait be too short by what its own record states in `early_ms`.

An earlier fix failed. The snapshot was made to carry each piece's date, which the new node took if it lay within the bounds of its own clock. Wall clocks that differ by a few milliseconds then understated the wait by up to 5 ms (`--scans 8500423`), so that was undone.
The seeds whose logged wait is 3 ms too long, `--scans 5003218` and `--repeats 5003116`, are both such handovers.

## Test
`a_request_is_dated_by_its_latest_bound_and_its_deadline_goes_by_the_earliest` replaces an expected failure that demanded the exact date, which the new node can't know. A second one pinned a seed, which stages something else after any change.
