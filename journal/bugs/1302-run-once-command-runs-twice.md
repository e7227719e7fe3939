# 1302: a `run_once` command ran twice

## Found by
Several models that tested 0.5.0 on real processes.

## How it showed
It ran twice after a timeout of 0.5 s at a device of 0.6 s, after a gateway's exception 11, after a pause of 135 ms, after a lost datagram, and when the retry overtook its first try.

## Cause
Any answer that TCP took earned a receipt, however long the device had taken and whatever it said. Over UDP, sending was enough. A receipt also freed frames that had come before its write.

## Fix
At those addresses the answer must confirm or reject the write, leave within three fifths of `station_timeout_ms`, and be acknowledged within all of it. Over UDP it takes a prompt next request. A receipt frees only later frames. A station that leaves before the answer earns none, however brief its connection. [The design](../receipts-need-evidence.md) has the reasons.

## Test
`slow_answer_settles_a_write_that_runs_once_only_if_its_station_is_said_to_wait`, `over_udp_only_a_prompt_next_request_settles_a_write_that_runs_once`, two tests of the judge, `station_that_leaves_at_once_settles_its_write_unless_that_runs_once`, and the simulator's checker `RunsOnce`. The case `gateway_timeout_frees_run_once` has exception 11.

The first fix took a station that left within 100 ms of connecting not to have timed out, which excused 8,104 double runs in 20,000 seeds of `--repeats`. That rule and its excuse are gone at these addresses.
What no gate can see is a close that is lost, or that crosses the answer. The answer then draws a reset, like that of a station which has read it. That took 2 of 10,000 seeds, and a station that doesn't wait for `station_timeout_ms`.

## Cost
After an answer that takes over 300 ms, the same command gets silence for a minute, unless `station_timeout_ms` is raised. So it does at a UDP station that sends nothing promptly after the answer, and for a program that writes and leaves without reading.

## Attempts
A testing model broke the first version in three ways, which are mended:

- An answer that TCP had never repeated counted as prompt, though a queue had kept it. 5 of 40 doses ran twice, and now none does.
- A reset long after an early half close counted as a brief connection. After the first mend, `RunsOnce` found it again in one of 10,000 seeds, where an answer left after that reset.
- The new limit made the device's time look like the gate's, so a prompt reset after an answer of 150 ms settled nothing, and 1 of 4 doses ran.
