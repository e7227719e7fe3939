# 1386: padding, a UDP device's further sockets and wrapping ids lost answers

## Found by
A model that had written none of the product, on real processes.

## How it showed
Two zeros behind each reply cost a pipeline half its answers. `max_connections` gave a UDP device several requests at once. The answer that follows exception 5 was discarded after 65,536 polls.

## Cause
Padding was taken for the next header. Further connections didn't exclude UDP. And the slow command's id was given to another request.

## Fix
Up to four bytes are skipped if the next due reply begins behind them. UDP gets one socket. An id that awaits a later answer is left out.

## Test
`padding_that_no_header_promises_costs_a_pipeline_no_answer`, `max_connections_gives_a_slow_device_no_second_socket` and `a_sequel_outlasts_a_whole_round_of_the_line_s_ids` fail on 0.5.0's code, and pass.

## Cost
A slow UDP device's writes wait behind its polls, whatever `max_connections` says.

## Attempts
Skipping to any awaited id was rejected. A reply that was cut short would then pass, with the start of the next as its values.
