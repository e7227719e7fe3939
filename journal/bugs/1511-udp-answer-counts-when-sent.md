# 1511: a UDP answer counted as taken once it was sent

In 0.7.0 this is fixed for a count and assumed for a fixed id, as the last section says. The others describe 0.6.0.

## Found by
A model that tested 0.5.0 on real processes.

## How it showed
A leader lost its cable to the stations as the controller ran a dose. The answer couldn't leave, the write got `delivered`, and its retry ran again.

## Cause
UDP acknowledges nothing, and a send succeeds without a carrier too.

## Fix
Partly fixed. At `run_once` addresses it takes a prompt next request, as [bug 1302](1302-run-once-command-runs-twice.md) says.
Elsewhere the node must have heard a peer after it sent the answer. And a frame that directly repeats the last id of a count of 16 is held back, whatever the receipt.

A first try that a cut has kept is now [compared with the log](../kept-writes.md), so neither a new leader nor a busy cell lets it run after its retry.

**Still open** if the answer is lost beyond the node's own cable, and the station takes a new port or node, its node restarts, or it has not just counted 16 ids in steps of one. Its resend is then the very datagram of a slow heartbeat.

## Test
The case `lost_udp_answer_frees_resend`, and `a_datagram_that_repeats_the_last_id_of_a_count_does_not_run`. The case `kept_datagram_runs_after_a_failover` had two runs before the fix, and has one. `a_busy_cell_holds_back_a_kept_datagram_too` was an expected failure. `a_datagram_that_a_cut_has_lost_settles_nothing` is expected to fail.

## Cost
A UDP write's receipt comes up to 300 ms later. A station that counts 16 ids and then repeats its last write as a heartbeat loses the next 16, which `a_heartbeat_that_ends_a_long_table_loses_no_datagram` shows as an expected failure.

## Attempts
Demanding a prompt next request everywhere would stop every slow heartbeat.
The receipt of a counting station could wait for its next request, which would carry the guard to another node. Each fault would then mark its next equal command as a retry, and a planned move would wait for it. We didn't build that.
The first version took one step of ids for a count. A testing model's station read under id 1 and had a heartbeat under id 2, and lost 16 of those.

## In 0.7.0
A datagram that ends a count of 16 is settled only by a next request that differs. The chain then holds its resend back on any port and node, and the session's own rule for that is gone. A heartbeat that ends a long table looks the same, and needs `repeat_window_ms`.

The rest is an assumption. A UDP station with a fixed id loses an answer, and resends a second later. Or it gets the answer, and sends its next heartbeat.

The tests are the case `lost_udp_answer_frees_counted_resend` and `a_datagram_that_ends_a_count_is_settled_only_by_a_next_request_that_differs`. `a_datagram_that_a_cut_has_lost_settles_nothing` shows the assumption.
