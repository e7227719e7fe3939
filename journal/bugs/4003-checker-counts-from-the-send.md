# 4003: the plant's checker was blind at floating addresses, and counted from the send

## Found by
A model that had not written the product, testing 9187eef8.

## How it showed
The capture of `plant faults` saw no write reach a floating address. In overload, `plant run` called writes late that a capture showed to be timely, and filed them under the way out.

## Cause
The capture connected its raw socket, which also bound it to the host's own address. `plant run` had no capture at all, and a record's time can only bound a write's arrival.

## Fix
The work after 0.7.0 had already put a filter in the place of `connect`. `plant run --namespaces --capture` now uses the same capture, and a late write is classed by it where there is one.

A run without root still counts from the send, since it has no better evidence. That errs towards findings. We didn't make the capture the default in namespaces, since it takes CPU from runs that are timed.

## Test
`a_tap_sees_what_its_sender_alone_sends_to_any_address_of_its_host`, and `a_captured_write_is_judged_by_its_age_at_the_node_and_by_its_time_from_there`.
