# 4040: the trial of a second connection gave polls other registers' values

## Found by
A model that staged public reports against 0.7.0, on real processes.

## How it showed
At a converter that sends each reply under the newest request's id, a lone screen got the probe's value and then stayed an answer behind. A device that reads only its newest connection timed out 5 to 21 times in 30 s.

## Cause
The first connection was freed by time, while probes were still open on the others. Only an eviction ended the trials.

## Fix
A trial has the device to itself, one odd or missing reply ends trials for good, and the device must then show that it has nothing left. [A harmless trial](../a-harmless-trial.md) has the options and the cost.

## Test
The fault case `trial_gives_a_poll_other_values`. In the line's model, `a_converter_that_mixes_its_connections_up_gives_no_poll_another_s_answer` and `a_device_that_serves_only_its_newest_connection_leaves_no_poll_unanswered`.
