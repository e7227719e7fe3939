# 1280: a restarted leader answered no poll for a whole deadline

## Found by
A model that traced a failure of a test of watches. At a load of 170 on 32 cores, 11 of 27 runs failed. On two crowded cores, all 8 did.

## How it showed
A leader was killed under a write, restarted, and got the lead back while that write still had no outcome. The next poll of that controller expired in its queue. The deadline was 3 s.

## Cause
A node can't date the writes that it reads from its disk, so it takes each to expire a deadline after its start.
While all three nodes are alive, a new leader didn't connect until its inherited writes had expired, lest the device evict their sender. Here the sender was its own dead process.

That code is older than the failures. An earlier build passed all 8 runs on those cores, but took 45 s for each. Most likely its watch waited until the write was in doubt, and so did the test's restart.

## Fix
A leader doesn't put off connecting for a write of its own, or of a leader that this process never followed. Such a write holds later writes as before.

## Test
The simulator's `a_restarted_leader_answers_polls_though_its_old_write_is_still_open` fails without the fix. The test of watches is unchanged, and passed 24 of 24 runs on the two cores.

## Still open
Both of these show in the simulator with a deadline of 5 s, alike with and without the fix. The new test waits until the hold is over. Take that wait out to see them.

- The restarted leader holds the controller's writes for a deadline and `transit_max_ms` from its start, though the old write expired sooner.
- In 5 of 40 seeds, a write that waited in that hold was answered after 380 ms and got the receipt `delivered`, which the checker allows only up to 300 ms. The station did hear the answer in the four that were looked at. The cause isn't traced.

## Attempts
The first guesses were that the answer had been kept back as late, or the poll refused for overload. A trace showed neither.

Moving no lead by choice while an earlier term's write is open would spare the writes too. It wasn't tried, since it keeps a lead away for nine deadlines after a crash.
