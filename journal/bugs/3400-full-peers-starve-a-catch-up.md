# 3400: full peers starve a catch-up

This bug is open, and 0.6.0 has it too.

## Found by
A model that restarted one node of a hall with 380 cells, which just fills two nodes of two cores. The node took 13 to 33 s to catch up.

## Cause
The threads that serve history run at nice 10, and the service starts the loops at -10. Beside a full loop, that leaves them about 1% of a core.
In the slowest run, those of the two peers ran for 0.5 s each, and waited for a core for 18 and 48 s in all. The peers stay full until the node is back.

The admin port runs at nice 10 too, and waited as long. We infer that this is why `status` showed the hall as whole up to 9 s after the node had caught up.

## A fix that we left out
[A patch](../catch-up-priority.patch) counts the store's niceness from the process's own, which gives those threads a tenth of a core.
In these runs a node was killed, and started 3 s later, or 1 s later where there is a star. The machine's load was 90 to 270.

| build | caught up after, s | whole by `status` after, s | writes lost | polls lost |
| --- | --- | --- | --- | --- |
| 0.6.0 | not logged | about 14*; 16 | 12,236*; 11,584 | 162,390*; 132,915 |
| 902d6140 | 33* | over 30* | 7,293* | 77,244* |
| a9b0a7de | 15; 13 | 17; 15 | 2,511; 6,513 | 9,015; 29,232 |
| With the patch | 5.0; 4.1; 3.5 | 11; 10; 12 | 3,897; 1,254; 1,195 | 55,742; 22,839; 30,029 |

The patch makes the catch-up three times as quick, but seems to cost polls. In a hall of 42 cells, a node with an empty disk fetched 67 MiB in 2 s either way.
That lost 11 writes and 2.6% of the polls with the patch, and 1 write and no poll without. Those are single runs, so repeat them on an idle machine before you decide.

## Test
`a_background_thread_stays_as_far_behind_the_loops_whatever_their_niceness` is expected to fail. It shows the cause, since timing the catch-up would need a quiet machine.
