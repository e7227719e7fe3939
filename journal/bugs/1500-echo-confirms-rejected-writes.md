# 1500: a gateway's echo confirmed writes that the unit rejected

## Found by
A model that had written none of the product, on real processes.

## How it showed
With `answers_reads = false`, and a gateway that was busy or whose serial line was dead as the leader began, five of five rejected writes were confirmed.

## Cause
A silent test, or three that never ran, passed for proof that the adapter doesn't echo.

## Fix
Silence counts only on a line that has just shown life. So the first reply that equals its write is kept back, and a read follows. The write is confirmed only if that read isn't echoed before the next answer, a habitual hang-up or 270 ms. [The design](../echoes-and-unread-bodies.md) has the options.

**Still open:** a gateway that keeps or discards the read for longer than that has writes confirmed by their echoes, until the line falls quiet or a rejection comes unasked. And a slow unit's first confirmation can come too late to settle a `run_once` write.

## Test
`busy_gateway_makes_echo_confirm`, `dark_line_makes_echo_confirm` and `the_echo_of_a_line_that_was_dead_when_it_was_tested_confirms_no_write` fail on 0.5.0, and pass.
`a_device_that_only_takes_writes_loses_no_confirmation_to_the_check_for_an_echo`, `its_first_confirmation_comes_within_300_ms_and_costs_the_next_write_nothing` and `nor_does_that_echo_confirm_a_write_that_others_follow` fail with the first fix alone.
`nor_does_that_echo_confirm_a_write_whose_unit_takes_most_of_the_timeout` shows what is left, and is expected to fail.

## Cost
On such a line, each leader's first confirmation waits for up to 270 ms, and so does the first after an outage. A device that closes after each answer loses that one, unless it has `reuse_connections = false`.

## Attempts
- The read first waited 20 ms and twice the answer's time from when it was sent. That ended before a delayed acknowledgement, which the line took for a cut.
- From the acknowledgement, it was still too short for a gateway that keeps the read until its unit has answered, as a second model showed. It now waits half of `timeout_ms`. With a slower unit one write is still confirmed by its echo, and the read's late echo then corrects the line.
- A device that hung up on the read, or answered it with one byte, never had a write confirmed. Both now count as no echo.
- With `timeout_ms = 3000`, that wait outlasted the station's timeout, and 13 writes behind it were dropped, as a third model showed (`echo_check_drops_writes`). It then lasted at most 500 ms, and 20 ms if a write was queued.
- One hang-up under the read counted as proof. A fourth model dropped an echoing gateway's connection once, and five of five rejected writes were confirmed. It now takes an earlier hang-up to confirm a write, and three for proof.
- That model also had a busy gateway discard the read, with the same result. A second read now follows, and a rejection that comes unasked ends the proof.
- A fifth model had the gateway discard both reads while it awaited a dead unit, and 10 of 10 writes were confirmed. A last read now follows a quiet timeout. A line that is never quiet for that long stays exposed.
- The same model showed that a sound gateway which discards requests lost the write behind the second read, so we took that read out again. And a gateway's exception 11 to the read itself passed for a rejection, so that the check never ended and 3 of 12 writes were confirmed. Only a write's exception counts now.

A later testing model found two more ways, and each has an expected failure. In `so_it_is_if_the_idle_connection_has_been_closed`, echoes go on confirming writes. In `the_last_check_for_an_echo_costs_a_sound_gateway_no_write`, the check that this fix added costs a write. An unfinished attempt kept the check due across a closed connection, and skipped it once a gateway had shown that it has no echo. Two tests in virtual time passed with it, but it never ran on real processes, and was left out. No timing can spare the write: if a gateway waits 0.7 s and a write comes every 1.3 s, an echo shows only to a read after 0.7 s, and any read after 0.6 s costs the next write.

## In 0.7.0
Fixed. Such a device gets no request until `echoes` is declared, and no read is sent to find out. [A line that never guesses](../a-line-never-guesses.md) has the design. `a_declared_echo_confirms_no_write_even_if_the_line_was_dead_or_the_unit_is` and `a_device_that_only_takes_writes_gets_no_read_and_no_confirmation_is_kept_back` replace the expected failures.
