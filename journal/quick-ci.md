# A quick CI

## The problem

`.ci/run` took 26 minutes on 32 cores, so a late fix could not be checked in time, and two submissions
went out without a full run. Its steps ran one after another, and so did the test programs inside
`cargo test`. Most tests of real nodes wait rather than compute, so the machine was mostly idle. The 68
planted bugs then rebuilt the tree once each.

## The options

| option | result |
| --- | --- |
| `cargo nextest`, with the ignored tests in the same run | Chosen. All 1,539 tests took 254 s with 24 threads, on a machine whose load average was over 70. One test of 144 s started last, and was the whole tail. |
| Start the longest tests first | Chosen. The same tests took 159 s with 32 threads. |
| A network namespace for each test | Chosen. The rigs hand out loopback addresses from a counter in the process, and nextest gives each test its own process. |
| Everything at once: the linters, the simulator, the real nodes, the fault cases and the black boxes | Rejected. On that loaded machine, two tests of service after a fault, the black box's schedule of service and one test of the console failed. The generator of one ran 135 ms late. The limits of those tests are right, so the order had to change. |
| The linters beside the build, and the simulator after the real nodes | Chosen. Work that computes overlaps, and so does work that waits, but the two kinds don't. All tests then took 192 s. |
| The black boxes beside the other tests | Rejected, though it saves a minute. At a load average of 100, a node took over 5 s to recover from a rollback, and the schedule wiped a second disk meanwhile. The schedule's later `--accept-loss` then lost records, as it may. |
| Move the model checks out of CI | Not needed. They end within the simulator's other tests. |
| Move the planted bugs to a step of their own, `deep` | Chosen. They test the checkers and not the product. |

On a clean clone, the install took 25 s, the linters beside the build 163 s, the black boxes 70 s, and the 1,718 tests 177 s.

Eleven fault cases passed on either verdict, because their bugs depend on a race. Such a case now runs
only in `deep`, and returns to CI when its bug is fixed.

A review had guessed that compiling was the main cost. That was true only of the planted bugs: with
its dependencies at hand, the workspace and its tests build in 90 s.

## An inner loop, and two lanes

By 0.6.0 the whole run took 31 minutes again. The aims were two minutes for the logic alone, and under 20 for everything.

`.ci/run quick` runs 826 tests of the logic and the simulator, with 2,000 seeds. They took 90 s on 32 cores, and a build of the logic and its dependencies 75 s more, beside another build.

The full run gives half of the cores to the work that waits, and half to the work that computes. The latter builds in memory, so that it stalls no flush. No check was removed. **It took 25 minutes, so that aim is missed.**

| step, on 32 cores | seconds |
| --- | --- |
| The install, with its packages at hand | 33 |
| The linters beside the build | 351 |
| Then, on 16 cores: the black boxes; 317 fault cases; 2,076 tests | 113; 527; 473 |
| Beside those, on the other 16: the simulator; the install from git | 221; 575 |
| 128 planted bugs, from the start and on those same cores | under 1,464 |

Our first order put the planted bugs after the simulator. They had caught none after 20 minutes, since they first build their own tree and run each test without its bug. They now start at once, in eight copies.

The lane that waits takes 19 minutes with its cores mostly idle, so it should next run more cases at once. The other lane would then need those cores too.

That run also showed that three planted bugs had named tests which caught them only by the luck of a seed. Other scripts still caught each, and the patches now name those.

## Under twenty minutes

Before 0.7.0 the run took 1,345 s on an idle machine. Two paths were too long: 1,300 s for the real nodes, and 1,136 s for the planted bugs.
The machine was shared while these changes were made, so each gain comes from a piece that was run alone, or from the idle run's times.

| change | gain by itself |
| --- | --- |
| The real nodes wait for the build, and no longer for the linters. Those run in memory, at low priority. | 70 s, and the build gets more of the cores. A `sync` takes the place of that pause, in which the build's writes reached the disk. |
| Twelve fault cases at once on 16 cores, in place of eight | The cases take 3,875 s in all, so 484 s become 323. At a load average of 100, twelve at once took 419 s and under 8 minutes of counted CPU. One of 328 could not be staged there. |
| The ten longest cases start first. | Up to a minute, since two of them had come last in the alphabet. |
| The Rust tests that need the disk alone run first. | Not measured. The first of them had held up all others until a test of over two minutes ended. |
| The auditor's model test runs beside the simulator, in memory. | It takes many minutes of CPU, and would now have run beside more tests of real nodes. |
| Each copy of the tree appears at one path. | The compiler drops its incremental cache when the path changes. A first rebuild of one crate took 16 s of CPU at a new path, and 3 s at the old. Each of eight copies had so built the simulator's crates again, for 340 s. |
| The runs without a bug are shared among the copies, as are the 52 bugs outside the simulator. | Both had gone one after another, and those 52 were the tail. Each copy now has its own network. |
| The one bug that needs the whole program builds it apart, and unoptimised. | The other bugs no longer wait for that build. |
| The install from git builds a release, as a user's does. | None, but it now checks the build that users get. |

Our guess was that the planted bugs should all build unoptimised. But a rebuild after one changed line takes 12 s of CPU, and unoptimised 10, while the tests then take nine times as long.
We also left the computing off the idle cores of the real nodes, even at the lowest priority, since one starved node costs a whole run.

Every step now runs even if an earlier one has failed, but for the install and the build. The run ends with a line for each.

`.ci/run quick` now has 927 tests. With its build of the logic it took 1,113 s of CPU, and 255 s on five threads of a busy machine. Its longest test took 61 s there. We infer about two minutes on 32 idle cores.
