# 97: tests that failed now and then

## Found by
A model that read the notes and the journal of commit 49e09ef.

## How it showed
A script showed a denied host adding 1.5 GB a day to a node, where the promise is 500 MB. The test of a lone station's
long pipeline failed under load. Three other tests had each failed once.

## Cause
- The script measures the history's files over 20 s. Each sync pads a cell's `tail` to a whole sector, and that padding
  was 83% of the growth in one measured minute. The rest came to about 90 MB a day.
- The pipeline's polls used up their timeout in the queue when cores were short.
- The others were not traced. Two more failed only at a load of 50 to 100 on 32 cores. `a_move_that_was_cut_short_goes_on` lost one write in one of 25 runs, and
  `a_slow_controller_is_retrofitted_ruled_released_and_guarded_again` had a station fail in two of 23.
  The lost write didn't recur in 269 runs on two or three crowded cores, nor in 90 with random pauses. Those showed [bug 333](333-replaced-node-never-learns.md) instead. The test now prints the chain's events if it fails.
- The failures of the slow controller's test were mostly [bug 337](337-short-stall-discards-floating-answer.md). Beside 16 busy loops on four cores, 17 of 26 runs had a station fail, and the timelines showed writes that were forwarded and never confirmed.
  With that bug fixed, 1 of 16 failed, in a run where the leader had been deposed. Once, `doctor` had reached no node in time.
- `backlog_keeps_deposing_leaders` had failed once too. Beside 20 busy loops a core it failed in 1 of 4 runs, because its plant never became healthy at a deadline of 50 ms. The first failure's output was not kept, so that may have had another cause.
- Tests of revisions kept one node from a port that the kernel had chosen. By the code, another node's outgoing connection could have that port too. They now take one below the kernel's range.
- `datagrams_carry_every_write…` failed twice, and its output was not kept. It then passed 1,100 runs at loads of 50 to 160, of which 200 were crowded on two cores and 150 had random waits between their steps.
  A node that stalls for 225 ms drops a write, which would fail it, so it now runs at a higher priority. That is a guess.
- `after_kills_and_a_silent_controller_each_value_is_right_or_uncertain` failed once. It mutes its device, and only then counts the writes so as to await one more. The chain showed one unanswered write, which must have come before that count.
- Three more failed once each at loads of 60 to 145, and aren't traced. `each_host_checks_its_own_cells_and_the_reports_merge` had no write forwarded in its one second.
  `settling_device_loses_polls` and `a_new_leader_finds_a_change_of_the_takeover…` each had a poll go unanswered.

## Fix
The slow controller's test runs at a higher priority, and is otherwise unchanged: no request may fail. It passed 16 of 16 runs beside 36 busy loops on four cores.
The case of the backlog runs at a higher priority, with the same load and limits. It passed 6 of 6 runs beside 20 busy loops a core, and still fails with bug 221 planted.

The pipeline's test now has a long timeout, and still demands every answer.
The script still fails. By the code, a tail is rewritten once 512 KiB of it is superseded, which bounds the padding to
22 MB for 42 cells. The script's flood was then run for 68 minutes on real nodes. A node held 8.2 MB after 2 minutes and 37.3 MB after 50.
Its tails were then rewritten, which left 17.2 MB after 54. That is about 250 MB a day, so the script's figure is what 20 s of padding extrapolate to, and no lasting growth.

## Test
`the_padding_of_many_small_flushes_does_not_add_up`, in the history's tests, fails if the rewrite is taken out. The unit test of a denied host's budget counts its records.

## Cost
None.

## Attempts
One run of CI failed because a simulated plant drew the block 127.84.124.0, which the released folders of 49e09ef use in another test. The plants' blocks now begin above those.

`an_end_that_is_invented_behind_a_running_node_is_not_copied` failed once, when the copy held just the 100 true records. The node seems to have flushed over the invented end. The test was made to accept that. A second model found that it could then pass without ever seeing a refusal, so it now audits each copy's disk and demands a refusal within ten rounds.
That model also read the test of the tickle, which now shuts a failed dial down to free its port, and found its assertions unchanged.

I expected the first rewrite within 25 minutes, and then within 48. It came after 52.

For the slow controller's test, the first guess was that a stall moved the floating address, and a longer deadline would have hidden bug 337. The chain showed no move.
A higher priority alone still left 1 failure in 24 runs under that load, so the test was made to repeat its steps up to three times if the lead or an address had moved, and to rerun `doctor`.
A second model read that and undid it. One move excused every failure of a round, even if a reload had caused the move, and with bug 337 planted the test failed only 2 of 8 runs.
So a machine that stalls despite the priority can still fail it. That model also read the backlog's case, and found its load and limits unchanged.
