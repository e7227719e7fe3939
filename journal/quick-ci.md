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
