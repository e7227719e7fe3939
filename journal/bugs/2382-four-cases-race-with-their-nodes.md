# 2382: four fault cases race with their own nodes

## Found by
A model that ran all the cases three times on unchanged code, at a load of 45 to 110 on 32 cores. Each of these came to no verdict once.

| case | what happened | the change |
| --- | --- | --- |
| `status_hides_paused_nodes` | A write was confirmed just after two nodes had been sent `SIGSTOP`. A process stops only once one of its threads has run and taken the signal. | The rig now waits until the process has stopped, in every case that pauses a node. Three cases did that by themselves. |
| `status_hides_starved_node` | `taskset -a` failed on a thread that had just ended. | The case sets each thread itself, and passes over those that have gone. |
| `three_backups_pass_without_birth_times` | `cp -a` failed on a draft that the running node had just renamed. | It copies again. |
| `true_ends_fail_verify` | The station stopped at its first unanswered write, and the case then waited for 100 more. We infer that this was the hold after a restart of all three nodes ([bug 476](476-hold-after-all-restart.md)), since the run kept no log. | The station goes on until the round ends. |

No verdict, limit or wait was changed.

## An option that we rejected
The runner could stage a case again when it comes to no verdict. But the same three runs had a fifth such failure, and that was [a fault of the product](2381-a-lost-node-leaves-its-bypass-open.md). A second try would have hidden it.

## A Rust test of the same kind
`a_node_looks_for_old_values_in_the_archive` compared two answers of a search byte for byte. At a load of 270 one of them began with the empty line that keeps a slow search's connection alive. The rig now leaves those lines out, as clients do.
