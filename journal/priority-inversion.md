# A real-time loop must wait for nobody

## The problem

A node with one core froze for about 950 ms whenever a neighbour took a third of that core. In 45 s of a hall's normal load, three such nodes froze 11 times and lost 8.9% of the writes.
With two cores the freezes were shorter, and cost 0.86%. Without the right to real-time priority there were none.

[A crowded loop](crowded-machines.md#real-time) runs in real time. A model that tested release 0.4.0 sampled the frozen loop, and found it in `sched_yield` each time, under the call that takes its input.
The standard library's source has the cause. A sender reserves a slot of the channel and then fills it, and `try_recv` spins on a slot that is reserved and empty.
The loop had preempted the sender between those steps, and a real-time thread yields to no ordinary one. Only the kernel's throttle ended the wait.

## The whole kind

We read the source of all that the loop and the flush thread share with other threads.

| what | how it waits for a preempted thread | now |
| --- | --- | --- |
| The standard channels: notices, commands, answers, and orders to four kinds of thread | The receiver spins on a reserved slot, and a sender on a block that another sender is adding. | Our own channel |
| Each log call, through tracing-appender and crossbeam-channel | A sender spins on a slot that another thread is in the middle of. | The same |
| The locks of the flush queue, the boot memo, the fence's routes, the addresses and the host names | The waiter sleeps, but the holder must win the core from the neighbour first. | A lock whose holder inherits the waiter's priority |
| The lock around the node's setup, which the flush thread takes to sign | During a reload it waits behind the writer, and that behind any low reader. | `arc-swap` |
| mimalloc, when it frees a block of an abandoned page | It spins until another thread has set a bit. Its source says that this almost never happens. | The watchdog |
| The C library's allocator, for large blocks, and starting a thread | The waiter sleeps. | Unchanged |

## The options

- **No real-time priority.** It ends the freeze. But on crowded two-core machines the priority took the loss from 0.27% of the writes to 0.05% or less.
- **Another library's channel.** crossbeam's is the source of the standard one, and spins in the same places.
- **A queue under an inheriting lock.** It needs no unsafe code. But Linux passes on only real-time priority and not niceness, so an ordinary loop could still wait for a thread at nice 10.
- **A list that a message joins in one atomic step.** The receiver takes the whole list in another, and reverses it. No end ever waits for another. It costs an allocation for each message, which is one or two for each flush and none for each write. We took this one.

The rule can't be checked inside libraries, and mimalloc does break it. So a watchdog of higher priority looks at a real-time loop every 5 ms. If one turn spans two looks and has run for over half that time,
the loop is ordinary until its next turn. It goes by the thread's CPU time, since a limit in wall time [once counted the machine's stalls](crowded-machines.md#real-time).
`RLIMIT_RTTIME` would need no thread, but Linux raises that limit by a second each time it fires. A loop enters real time only once its watchdog has got the higher priority.

Clippy refuses the standard and parking_lot locks and the standard channels in the `system` crates. The store's background threads keep parking_lot under another name, since they hold their locks across disk work.

## Results

Three runs of the same 45 s had no freeze, and lost 0, 0 and 0.04% of the writes. We didn't run the hall with each change alone.
Each has a test on one core in `crates/system/priority/tests`, which goes by CPU time or by the order of events. They fail with the standard channel, with parking_lot's lock and without the watchdog.

## What is left

An ordinary loop that wants a lock still waits for a holder at a lower niceness, such as the admin port's thread in the fence's routes. Those hold it for microseconds, and the wait is a sleep, not a spin.
