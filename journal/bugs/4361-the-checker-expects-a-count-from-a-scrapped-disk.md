# 4361: The checker expected a count from a scrapped disk

## Found by
The simulator, in seed 484 of `--repeats`: "request 1041 is neither logged nor counted". The checker was wrong.

## How it showed
A machine was replaced during its planned stop. It woke, took one more write while the cell had no leader, and exited 0.2 ms later.

## Cause
The first guess was that a pause had opened a gap in the one exit of [4010](4010-acknowledged-writes-vanish.md). But a dump of that machine's disk shows a kept `Refused` record with a count of 1, dated at that write. The node had done all that it can without a quorum. The simulator then scraps a replaced machine, disk and all.

`Accounted` took every planned stop to be followed by a start on the same disk.

## Fix
A process that stops by plan after its machine was replaced is judged like any other on such a machine: it is excused only if the cell had no time to settle before the replacement. That excuse has a ceiling already. Every other planned stop still excuses nothing.

## Test
`planned_stop_excuses_a_lost_count_only_on_a_machine_that_was_just_replaced` shows that the checker still fails without a replacement, with one after the stop, and with one long after the write.
