# 2700: a restarted leader ran a try whose retry had got exception 10

## Found by
The simulator's checker `TrueRefusals`, in seed 920269136 with `--lossy` on commit e9c11fd5. It was the only such failure in 330,000 seeds.

## How it showed
A station that wasn't probed sent a write, and its TCP kept that through a loss. The station sent the command again on a new connection, and got exception 10. One node then restarted, and was elected. When TCP delivered the first try, 250 ms after the exception, that node ran it.

## Cause
Each node notes the commands that may have got the exception as it reads its log, and bars them on older connections for 10 s. A process doesn't read sealed history. It knew that any command might have run there, and so gave no exception for a minute. But it didn't know that any might have been refused there.

Real nodes seal every 18 s and at a clean stop, so this needs no luck in a rolling restart. It does need a write that is undated, since a probed connection's first try is too old to run.

## Fix
The chain's summary lists the commands that were dropped or left in doubt in the last 20 s, each with its time. Beyond 1,024 it keeps only the latest time. A process that starts on sealed history, or copies a peer's, drops those commands on older connections as `held`, if the write is undated or a datagram. The writes that were still open there are followed like any other leader's.

| option | why not |
| --- | --- |
| Bar every undated write on an older connection for 10 s after a start. | Each rolling restart would stop the hosts in `unprobed_hosts` for that long. |
| The same, only if the summary has a recent drop. | A planned stop often drops a write, so that would still be common. |
| Have the peers tell what they know. | A peer that was cut off knows nothing, and the other may have restarted too. Only the chain is complete. |
| Let the node that has the old connection judge. | It may lag behind the leader's history, or have adopted the connection. |
| Give unprobed hosts no exception. | That takes away a released feature, and the first try may be the undated one. |

Only the wall clock dates those drops, with 5 s for its error. So the bar is kept from dated writes, where it would stop a heartbeat that was dropped once. An undated heartbeat can still lose up to 10 s that way, and after more than 1,024 different drops within 15 s any undated write can.

The first version had two faults of its own, which fresh seeds found within 15,000 runs.
- It listed only 128 commands, since we took more for a flood. A slow device dropped more than that in 3 s of faults, and a move then stopped an unprobed station for 10 s (`--slow` 932022734). The longer list ends with its 20 s, so that calm cells don't store it with every checkpoint.
- A write that was open in a node's own history stayed open once that node had copied a peer's, and barred its command (`--repeats` 932016071). The same had been true of writes that the node had read in its log. Copying history now ends them all.

## Test
`refusals::nor_does_it_run_under_a_leader_that_has_never_read_the_refusal` in the simulator, and the planted bug `restart-forgets-a-refusal`. `write_whose_end_lies_in_copied_history_bars_no_command` has the second fault of the first version.
