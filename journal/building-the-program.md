# How the program is built

## The problem

A request took [33,000 cycles of user code](capacity.md#the-roofline), and no function of ours had over 1.1% of a node. With a system call every few microseconds, that looked like misses of the instruction cache and the TLBs.
Those belong to the whole program, so we tried what a compiler, a linker and an allocator can do about them.

## Method

Plants ran side by side on an idle virtual machine with 32 AMD EPYC cores, each with another build, in a random order. Nodes were pinned, the fence was on, and answers were checked, but logs were not.
A cheaper node takes more turns and stays just as busy, so its cores say little. The figure is **user time divided by kernel time**, since the kernel's code is the same for all.

The commit "Try other ways to build the program, side by side" has the scripts. The host was busy in the first round or two of each table, and those runs are included.

## Each option by itself

Nodes of one core served 10,000 writes and 40,000 polls a second in 42 cells, with their folders in memory. Each row is 12 runs, and the first is 24.

| build | user ÷ kernel: median (range) | a node's MiB | |
| --- | --- | --- | --- |
| As released: fat LTO, one unit, level 3 | 0.53 (0.48-0.59) | 46 | |
| No LTO, 16 units | 0.80 (0.72-0.82) | 47 | The median write took twice as long. |
| Thin LTO, 16 units | 0.61 (0.56-0.66) | 48 | It builds in half the time. |
| Level 2 | 0.54 (0.50-0.58) | 44 | |
| Optimised for size | 0.64 (0.55-0.74) | 40 | A third less code |
| For x86-64-v3 | 0.57 (0.51-0.60) | 45 | |
| With overflow checks | 0.56 (0.51-0.64) | 45 | |
| The C library's allocator | 0.59 (0.51-0.64) | 40 | |
| mimalloc never gives memory back | 0.54 (0.51-0.57) | 47 | |
| The heap in huge pages | 0.53 (0.48-0.57) | 93 | Linux reported 45 MiB of them. |
| The code in huge pages | 0.58 (0.55-0.64) | 50 | Linux reported 20 MiB of them. |

The first row, and the two that only change the heap's settings, ran from the same file as the simulators, and so shared their cached code. That may be worth 0.03, so **read 0.53 to 0.59 as equal**.

**Our guess about the TLBs was wrong,** at least on this machine, whose host may use small pages whatever its guest does. Nothing here beat the released settings, so none changed.

**A build without LTO overstates user time by about half,** and most profiles in this journal come from such builds. Use thin LTO to decide what to optimise.

A release has no overflow checks, and the tests and the simulator have them. Their cost is within the noise, so speed is no reason to leave them out.
But a panic stops a node, and the same input may reach all three. Turning them on needs a review of that, which we didn't make.

## Profile-guided optimisation (kept)

`packaging/build-program` builds an instrumented program, runs three small plants on it, and builds again. They differ from the benchmark and from each other in cells, rates, skew, seeds, pipelining and sizes,
and have bursts, recipes, scans, screens and clients that resend. None of the loads below is among them.

| medians | plain | guided |
| --- | --- | --- |
| The load above, 12 runs: user ÷ kernel | 0.52 (0.49-0.59) | 0.41 (0.36-0.44) |
| Its median write, ms | 2.15 | 1.58 |
| A node's MiB | 46 | 44 |
| A normal hall on a disk, with controllers that take one request at a time, 12 runs: user ÷ kernel | 0.57 (0.46-0.61) | 0.39 (0.35-0.42) |
| Its cores: user; kernel | 0.70; 1.24 | 0.48; 1.25 |
| Its lost writes, in all runs | 0 | 1 |
| Two halls' floods on nodes of two cores and a disk, 6 runs: polls lost, % | 1.2 (0.16-38) | 1.3 (0.08-2.0) |
| Their writes lost, % | 0.03 (0-0.56) | 0.002 (0-0.25) |
| 2.5 halls: polls lost, % | 29 (16-34) | 16 (7.5-28) |
| Their writes lost, % | 0.45 (0.28-1.6) | 0.30 (0.06-0.53) |
| Minutes to build | 6 | 10 |

In the floods, six nodes shared the disk. **One run of the plain build at 2.5 halls had a verdict that wasn't clean.** The script kept no report, so we don't know which rule it broke.
We then ran 105 cells 20 times on a starved machine. In one run, a controller received two writes 52.6 ms after they were sent, though the fence was on. That isn't traced.

The compiler takes code that the training never ran for cold. So the training also verifies and searches its logs. On a busy Intel machine, `verify` then took 0.59 to 0.67 s of CPU against 0.69 to 0.72,
and a search with another filter 0.48 to 0.54 against 0.59 to 0.64. **It has no failover, catch-up, fence, or Modbus over UDP or TLS.** The figures above include the fence, and the others weren't measured.

| choice | why |
| --- | --- |
| Train in each build, and keep no profile in the repository | A profile knows a function by a name that changes with the compiler and the crate's version. A stale one would silently gain nothing. |
| Count into a mapped file | A node skips exit handlers, where LLVM writes its counts. The other way is a hook in the program, with unsafe code. |
| No profiles of values | With them, `llvm-profdata` calls a mapped file truncated. We didn't measure what they would add. |
| Thin LTO for the instrumented program | It takes under 3 minutes, where a fat build takes 6, and the functions keep their names. |
| `llvm-profdata` from Debian | It must match the compiler's LLVM, and the package is built on Debian anyway. |

CI doesn't run the script, which would double its time.

## A quicker release build

By 0.7.0, the README's first command took 7 to 10 minutes on 32 cores. With fat LTO and one unit, one core optimises the whole program while the others idle.

| option | why or why not |
| --- | --- |
| Thin LTO, 16 units and no line tables in `release`, and the old settings in a profile `production` for the package | Chosen. It takes 1,325 s of CPU, which spread over the cores. On 22 cores at a load average of 90, that was 258 s, of which the last link took 107. |
| No LTO | By the first table, a node's user time rises by half. With thin LTO it rises by a seventh, which is a twentieth of all its CPU. |
| Keep `release`, and name a quicker profile in the README | Whoever types `cargo install` or `cargo build --release` by habit would still wait ten minutes. |

So `cargo install` gives the quicker build, and `cargo install --profile production` the old one. The package's settings are unchanged. Cargo reserves the name `package` for itself.

## What is left

The kernel now takes 71% of a guided node in a flood, so packets matter more than anything that a compiler can still do. We didn't try a post-link optimiser such as BOLT.
