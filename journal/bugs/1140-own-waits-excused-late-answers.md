# 1140: the cell's own waits counted as the device's time

## Found by
A model that tested the cluster under faults. It first showed three times in a random campaign, and then in 6 of 6 staged runs.

## How it showed
A station without ids gets no answer that the gate has held up by 300 ms, and no such answer earns a receipt. Time that the device
took is excused. With a deadline of 800 ms or more, two kinds of wait were excused although the device was idle:

- A retry stood at the head of the queue for half a deadline, waiting for its verdict after its leader was killed.
- Writes waited for the source address after a revision had set `use_source_address = false`. That needs no fault.

The late answers then ran a `run_once` command twice, and confirmed a write that the rules had refused. At the default deadline, the error
was at most 50 ms on top of the 300.

## Cause
The work clock runs whenever a line is in working order. We had taken holds out of it, one barrier of twelve, and assumed that the
others were short. They are only short next to the deadline, and a plant may set that to 10 s.

## Options

| option | verdict |
| --- | --- |
| Treat a verdict and the source address as holds are treated. | It leaves the next barrier to the next tester. It also wipes the time that a write had already spent behind a slow device, so that device would lose sound writes. |
| Run the clock only while a request is in flight. | Polls pass a barred write. A slow device that is polled without a pause would then excuse the whole wait. A device that takes a new connection for each request would lose its handshakes. |
| Take out all time in which a committed write stands at any of the cell's barriers, and no write is with the device. | Chosen. It covers leases too, and any barrier that is added. |

Only the rule was built. The other two were rejected by reasoning. A wait behind one's own original, which the device is still working on, remains the
device's. The rule errs on the safe side by at most one poll: if the barrier falls while a poll is out, the line learns that only when it next asks.

The cases `waiting_retry_excuses_late_answers` and `source_change_excuses_late_answer` fail without the fix. The simulator's checker already had the right rule, since it excuses only
work on requests ahead. No seed of its had shown the fault.
