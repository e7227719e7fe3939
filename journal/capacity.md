# What a small node carries

## The problem

Three nodes of two cores carried 2 halls' floods in 0.4.0, and the model gate 7. By 14a82bef it was worse. These are alternating runs on an idle machine with 32 AMD EPYC cores:

| | 0.4.0 | 14a82bef |
| --- | --- | --- |
| A hall's flood: p50; p99.9, ms | 2.0-2.1; 10.5-14.4 | 2.6-2.9; 13.4-17.9 |
| Its cores | 6.2-6.4 | 6.5-6.6 |
| Nodes of two cores in network namespaces, in a flood: writes lost | 0.12-0.81% | 0.87-3.1% |
| Their polls lost | 23-37% | 30-40% |

We didn't bisect that. In the profile below, the code that is new since 0.4.0 takes about 7%: the ring and the deliveries 2.6%, the unsettled writes 1.5%, and their hashes and the judge most of the rest.

Unless they say otherwise, the runs below are of three nodes pinned to two EPYC cores each, with `qgate plant run --preset hall-flood --pipeline 8` for 3 s, scaled to a number of halls, and without LTO.
Those cores are about half as fast as the Intel ones on which the model carried 7 halls. Here it carries 3, and loses 0.01 to 0.04% of its writes at 4. Each table is from one machine, and machines differed by a fifth.

## The roofline

A request of the flood is a fifth of a write and four fifths of a poll. The figures are summed over three nodes, each on one Intel core of 2.1 GHz, beside other work.

| for each request | the least | the model at 2 halls | the model when full, at 3 | qgate as we began, full at 1 hall |
| --- | --- | --- | --- | --- |
| System calls | 4, divided by the requests that share a read | 3.4 | 2.4 | 4.1 |
| Packets sent | 2, divided likewise | 1.65 | 1.23 | 1.55 |
| Flushes | 0.04, at one in each ms | | | 0.03 |
| µs; thousands of cycles | about 10; 21, nearly all in the kernel | 15; 32 | 12; 25 | 35; 74 |

A send costs 6 µs, since on loopback it also runs the receiver's TCP and wakes its thread. Sends were 26% of our node, reads 8%, and all `setsockopt` and `getsockopt` calls 1.2%. So the count of calls misleads, and packets decide.

**Our kernel time already equals the model's whole cost. The gap is 16 µs of user code.** For 0.7 of the model's capacity, that would have to fall to about 7.
A later profile, of a node that shed 40% of its polls, gave these shares of all samples:

| user code | % |
| --- | --- |
| Driving the lines, and taking their answers | 18.9 |
| Reading the stations, of which the engine has 4.2 | 13.3 |
| The peers' packets | 13.2 |
| Sweeps: applying records, and logging outcomes | 6.8 |
| Replies, and news of sockets | 3.8 |
| The flusher and the sealer | 3.1 |

Copying took 3.5%, reading the clock 1.5%, and no function of ours over 1.1%.

## A loop for each core

A node of two cores ran **one** loop, since the default left half the cores to other threads, which need a tenth of one. Under `qgate plant run` with pinned nodes it ran three or four, since the plant divides its own cores among the nodes.
We missed that at first, and our first comparison of one loop with two compared three with three. A node now runs a loop for every twenty cells, up to one for each core, and never more than that even when told to.

| 1.5 halls, three runs | writes lost, % | polls lost, % | p50, ms |
| --- | --- | --- | --- |
| One loop | 0.36; 0.66; 0.03 | 63; 37; 47 | 13-14 |
| Two | 0; 0; 0.45 | 3.8; 3.4; 5.9 | 6-9 |
| Two, and the rule below | none | 0.47; 0; 0.48 | 6-8 |

At 2 halls, three loops lost 7% of the writes and two lost 3.4%, in one run each. The second loop has [its price](several-loops.md#the-price) on a normal day, which we didn't measure again.

On a lossy network, two loops at first seemed to lose more writes than one. These runs are of a hall's flood on two-core nodes in network namespaces, with 1% of the packets to peers and controllers lost.

| lost, % | one loop: writes | its polls | two loops: writes | their polls |
| --- | --- | --- | --- | --- |
| A busy Intel machine and the old rule, four pairs | 0.34; 0.023; 0.036; 0.035 | 30-36 in the last two | 5.7; 0.23; 0.006; 0.72 | 0.3-9 in the last two |
| An idle EPYC machine and the new rule, three pairs with two spans of 8 s | 0.20; 0.005; 1.8; 5.3; 0.35; 0.16 | 34-56 | 0.048; 0.30; 0.049; 0.004; 0; 0.002 | 0.02-3.6 |

Two loops win on the idle machine, so they stay. On the busy one they lost more writes in three pairs of four, and 28% in one further run. That isn't traced. Without real time they lost 0.26% and nothing there.

## Where to batch

**We guessed that longer turns were the way,** as on [crowded machines](crowded-machines.md). But a full loop's turns take 1.5 ms anyway, and a write pays for the turn about six times.

| one hall on Intel nodes of one core | cores | sends for each request | p50, ms |
| --- | --- | --- | --- |
| As it was | 2.94, which is full | 1.19 | 7.1 |
| Turns of 2 ms | 2.72 | 1.23 | 12.0 |
| Those, and polls leave every 10 ms | 2.51 | 0.78 | 12.7 |

The last still lost 40% of its polls at 1.5 halls. A queue in the stations' sockets is the better place. A write pays for it once, and the requests that gather in one socket share the read, the send to the controller, the reply and every cache miss.
With a p50 of 11 ms, a node made 0.22 reads of stations and 2.1 system calls in all for each request. [The old rule](one-rule-for-overload.md) refused polls once the wait and a write's time passed 10 ms, so the queue never got that far.

## The rule

Take a *slow write* to need its wait to be read, plus twice the average time from admission to sending. Once requests have been waiting for half a deadline, a connection's polls are refused if its slow write would take over 60% of the deadline.
Writes are *late* while some slow write takes over 40%. The allowance shrinks by half the time for which they have been, down to 30%. The loop is overloaded after 2.75 deadlines of that.

These are the steps on the way, mostly in single runs.

| step | halls | writes; polls lost, % | what we learnt |
| --- | --- | --- | --- |
| The old rule | 2 | 0.04-3.4; 20-60 | |
| Only raise the polls' share to 60% | 2 | 2.5; 3.0 | Any lasting queue counted as overload, so each stall set every connection aside. |
| Count only waits that make writes late | 2.5 | 11-13; 25-31 | With a high share, overloads kept losing about a third of everything. |
| Stretch the turn with the wait | 2.5 | 3.4-4.3; 28-42 | Long turns emptied the queue, and so hid the evidence. |
| Stretch only by what the wait exceeds the write's time | 2.5 | 4.1; 13 | The lost writes were 30 ms old when admitted, since the allowance began at the whole deadline. |
| Tighten sooner and faster | 2.5 | 0.6; 28 | |

We took that third for one node's stations. Nothing limits what peers relay, so the slowest node reads ever less of its own, which relieves its peers, who then batch less and send it more.
A turn now reads up to four times as much while the queue is most of a write's time.

| writes; polls lost, % | 1.75 halls | 2.25 | 3 |
| --- | --- | --- | --- |
| The old rule | 0.02; 9.3 | 1.2; 47 | 8.1; 76 |
| A fixed allowance of 60% | 0.09; 1.5 | 1.5; 5.7 | 20; 46 |
| A fixed allowance of 50% | 0; 0.17 | 1.3; 16 | 13; 49 |
| From 60%, and late at 45% | 0; 0.56 | 0.34; 7.9 | 5.3; 71 |
| From 70%, and late at 35% | 0; 1.1 | 0.09; 29 | 4.3; 74 |

We chose a point between the last two, and then ran it in turn with the old rule. The three middle loads had their logs checked, with no finding.

| writes; polls lost, % | the old rule | the new |
| --- | --- | --- |
| 2.25 halls, three runs | 0.4, 1.9, 1.3; 54, 47, 57 | **3.2**, 0.05, **4.6**; 34, 28, 47 |
| 1.5 halls, Zipf 0.7 and another seed | 0.005; 2.6 | 0; 0 |
| 1.5 halls, controllers that take one request at a time | 0.005; 19 | 0.024; 11 |
| One hall of those with both kinds of address, where the old has its one loop | 0; 21 | 0.006; 0.39 |
| Three nodes on one core, with 6,000 writes and 24,000 polls, two runs | 18, 14; 65 | 21, 15; 64 |

**Half as much again as it can carry still costs a node writes, and in two runs of three more than before.** We didn't trace those runs. In traced ones with such losses, one or two loops were overloaded while their peers still served polls.
A leader can't refuse a relayed poll for want of time, which we [tried later](#past-capacity). The run with 360 cells was cut off before the new rule's turn.

## Smaller changes

| change | its share of a full node before |
| --- | --- |
| `TCP_INQ` says in the read itself whether a FIN lies behind it, so a late read doesn't peek | 0.3 to 0.5 calls for each request, which we put at 1% |
| A reply finds its request in the ring by its age | 1.3% |

Both are below the noise of a run, so these shares come from the profile.

## What didn't pay, or wasn't built

- **A short time slice for the flusher, or real time.** The slice made no steady difference in eight pairs of runs. Real time was better in two early runs, and worse in two under the later rule.
- **Gathering polls for 4 ms beside the queue.** It was better in some pairs and worse in others, so it didn't earn a second rule.
- **Switching off all prefetching** was no worse in one run, at 24% of the polls lost against 22 to 60%. That is too little to remove it on, and [its gain](cache-misses.md) was on cores that sleep.
- **A leader's own replies without serialising** would save 0.2%, and **one slab entry from socket to socket** perhaps 3%. Neither was built.
- **`TCP_INFO` before each write** takes 0.9%, and the fence's mark 0.7%. Receipts take about 0.02 calls for each request.
- **A read of two small segments makes Linux send a bare ACK,** by our reading of `tcp_cleanup_rbuf`. Reads rose from 5% to 10% of a node that shed. Peeking, and consuming after the reply, would avoid that, and wasn't tried.
- **Profile-guided optimisation** suits a profile this flat, but a plain `cargo build` can't use it. [The package now does](building-the-program.md).

At that point the nodes carried about 1.5 halls where the model carried 3. The next work was on the [lines](steady-lines.md), the [stations](cost-of-the-stations-side.md), the [peers](between-the-nodes.md) and the [store](what-the-store-costs.md).

## Past capacity

**Refusing polls saves little.** A traced node of one core read its stations about 22,000 times a second whether it refused no polls or half of them. A poll shares its packets with other requests, and a write needs them all by itself.
In one series those nodes served 95% of the polls of 1.9 halls, and at 2.5 halls lost writes while refusing nine polls in ten. So polls can't stay level there while writes are kept, and only sharing more packets helps both.

The commit that keeps `overload-trial.patch` has these options. The first two columns are medians of six runs with thin LTO. The host took much of the CPU in four of those, and single runs ranged from 0.3 to 49% of the writes at 3.25 halls, so they only suggest.

| writes; polls lost, % | 2.25 halls | 3.25 halls | 1.9 halls on Intel nodes of one core, two runs |
| --- | --- | --- | --- |
| The rule above | 0.21; 17 | 16; 90 | 0.26, 0.36; 28, 31 |
| **A full loop gathers polls for 10 ms** | 0.08; 22 | 6.9; 77 | 0.11, 0; 5.2, 5.0 |
| That, and a leader that refuses its own polls refuses relayed ones | 0.02; 8.5 | 6.2; 75 | 0, 0.01; 10, 14 |
| Gathering, and a lost write sets no connection aside | 0.49; 12 | 2.8; 69 | 0.02, 0.02; 16, 24 |
| Gathering, and turns that read twice as much | 0.21; 17 | 6.1; 81 | 0, 0.01; 41, 28 |
| Gathering, with an allowance from 70% and late at 52% | 0.33; 7.7 | 13; 82 | 0.73, 0.62; 6.7, 5.9 |
| The last, and refusing relayed polls | 0.16; 2.6 | 3.4; 28 | 0.30, 0.02; 5.6, 2.8 |

Gathering lowered the writes' median by 2 to 4 ms in most pairs, and the pace already had that gap for crowded machines, so it stays. The shipped form keeps the gap for 250 ms after the pressure has ended.
Refusing relayed polls may help, above all with a higher allowance. But one flooding host would then cost other nodes' stations their polls, so it needs evidence that tells a flood from a slow node. It isn't shipped.

Bare ACKs from reads took 10% of a node that refused nearly all polls. Delaying them would hold more writes in their stations, as the next section shows.

## The checker's findings past capacity

About 35 runs with their logs checked, at up to six halls and on starved cores, had three findings. Each was one late write, and the two whose times we kept were 51 and 52 ms after their sends.
A capture of one showed nine small segments that the node had neither read nor answered, and then the write, which left its station 9.9 ms after the `send`. We take that for a full congestion window. The controller had it 42 ms after the node, so P2 held.
The other had also been read in a batch, of 18 requests. A further run without logs had two writes of one `send` at 53 ms, beside a generator that ran 200 ms late. That one fits, but is unproven. An earlier run's 27 findings did not recur.

## A normal day

These are three runs of each on ten Intel cores, which were not all quiet.

| loops; µs between turns | cores | p50, ms |
| --- | --- | --- |
| **2; 200** | 1.6-1.8 | 1.4-1.5 |
| 1; 200 | 1.1-1.3 | 1.3-1.4 |
| 2; 400 | 1.5-2.2 | 2.1-2.2 |
| 2; 700 | 1.5-1.8 | 2.8-3.0 |
| 2; 1,000 | 1.5 | 3.6-3.7 |

We guessed that longer turns would pay for the second loop, and they don't. One loop saves 30%, which would meet the target, but a flood fills it. So two stay.

## Against the target

These are three alternating rounds of 05fe47be on an idle EPYC machine, each program built by `cargo build --release`. Answers were checked, with no finding, and logs were not.

| | now | 0.4.0 | the model | ratio of medians | target |
| --- | --- | --- | --- | --- | --- |
| Halls on nodes of two cores | 2; 1.5; 2 | 1.5; 1.5; under 1 | 3; 4; 3 | at most 0.67 | 0.7 |
| A hall's flood: cores | 5.1-5.6 | 5.3-5.7 | 3.7-4.0 | 1.43 | 1.25 |
| Its p50, ms | 1.5-1.7 | 1.5-1.7 | 1.1-1.3 | 1.33 | 1.25 |
| Its p99.9, ms | 7.3-14.4 | 6.6-11.2 | 4.6-6.9 | 1.84 | 1.5 |
| A normal hall: cores | 2.4 | 2.5-2.7 | 1.5 | 1.60 | 1.25 |
| 27 nodes at the normal load: cores | 9.3-10.2 | not run | 6.9-7.5 | 1.39 | 1.25 |
| With 150,000 writes: cores | 14.6-14.9 | 14.0-14.8 | 8.4-8.7 | 1.74 | 1.25 |
| Those lost, % | 0.5-2.4 | 0.8-2.9 | 0-0.004 | | 0.01 |

**Every target is missed.** To save time, the model's ladder began at 3 halls and left out 3.5 and 4.5, so the share may be 0.57. That of 0.4.0 ended at its first miss.
The first version, d639862, took 4.4 to 4.6 cores in the flood, with a p50 of 1.9 to 2.0 ms. The losses on 27 nodes were [traced later](writes-lost-on-27-nodes.md).

Nobody tuned on these loads, which ran on nodes of two cores:

| p50 in ms; cores; polls lost, % | now | 0.4.0 |
| --- | --- | --- |
| 1.5 halls, Zipf 0.7 and seed 9 | 2.7-4.2; 5.2-5.7; 0-0.014 | 4.0-7.8; 5.6-5.7; 0-2.3 |
| 360 cells, with 3,000 writes and 30,000 polls | 2.0-2.2; 3.7-3.9; 0 | 2.2-3.3; 4.7-5.1; 0 |
| A flood with a burst and recipes on each second | 2.4-2.9; 4.9-5.2; 0 | 2.5-3.0; 5.1-5.4; 0-0.005 |
| Scans of 10 ms | 2.8-3.0; 2.3-2.4; 0 | 2.8-3.1; 2.2-2.6; 0 |
| A flood with disks of 5 ms and both kinds of address, two runs | 11-16; 4.5-4.6; **0.17, 2.7** | 13-17; 5.4-5.5; 0.03, 0.35 |

The new build lost no write there, and 0.4.0 up to 0.17%. It loses more polls on slow disks, and we guess that the rule takes the disk's time for a lack of CPU.
Ten minutes of flood lost nothing, but a node reached 166 MiB and was still growing. Release 0.3.0 had peaked at 104 MiB, without the feed and with lighter searches.

[The roofline](#the-roofline) leaves the model's cost. Near their limits our nodes take 35 µs for each request at 2 halls, and the model's 21 µs at 3 halls and 18 at 4. A node that refuses polls still spends half of its time outside the kernel.
