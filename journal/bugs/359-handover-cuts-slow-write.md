# 359: with a source address, a handover cut off a slow write, and its retry ran

## Found by
A model that had written none of the product, on real nodes.

## How it showed
A device took 100 ms for a write. The leader was stopped by plan, or the lead moved for load. The write ran and got no answer, and the station's retry ran again, in five of five tries.

## Cause
A successor leaves the source address to the old leader only until that one's writes have expired. Its handshake then ends the connection that the answer would come by. The fix of bug 72 put off a handover only for a controller with a longer deadline than its neighbour's. And a node looked out for a retry only if it had lost a peer.

## Fix
- A handover that can wait does so while any controller has a write open, unless that has answered its last 16 within half its deadline.
- It also waits for any write that has been with its controller for half a deadline, or since the stop began. If no lull has come after 1.25 s, a leader that is leaving drops new writes to the slow controllers.
- In a cell with a source address, every change of leader counts as the loss of the old one's connections. A write that is then unanswered past its deadline is listed, so its retry doesn't run.

## Test
`a_planned_stop_waits_for_the_answer_to_a_slow_write` and `a_slow_write_whose_connection_a_successor_took_is_not_run_again`, in the simulator's `addresses.rs`. Both fail without the fix, and so does `a_planned_stop_cuts_off_no_write_of_controllers_that_are_never_idle`. The finder's script passes.

The second test now moves the lead by a cut link, since a stop waits. A second model read that change, found the assertions the same, and saw the test fail without the third rule.

## Cost
A planned stop can take 2.5 s longer in more cells. Slow controllers that are never all idle lose the writes of one answer's time. A quick controller's rare slow write still loses its answer if it begins just before a handover, and its retry gets silence.

## Attempts
Waiting for every open write would keep the lead from ever moving in a flood. Having the successor wait for the answer would shut the cell's other controllers for a whole `timeout_ms`.

The first version only waited for a lull, and went by past answers alone. Another model showed that four busy controllers never have one, and that one slow write after 16 quick ones was still cut off.
