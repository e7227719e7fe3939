# A node tells the time by the median of three clocks

## The problem
Each node dated its records by its own clock. With one clock 7 s off, `state` was certain of a wrong value in 4 of 6 questions, and `status` was content ([2081](bugs/2081-steadily-wrong-clock-is-believed.md)). Readers could not mend that, since a wrong clock and a later write give the same record ([1370](bugs/1370-retry-of-names-a-dropped-try.md), [1374](bugs/1374-wrong-clocks.md)).

## The rule
A node asks each peer for its clock every second, and drops an answer that took over 250 ms. If its time is over 250 ms from the median, it adds the difference to all that it dates, the kernel's timestamps included.
A missing peer's vote is the node's own earlier time, carried on the time since boot, or that of a running peer if the node has just started. A node asks before it dates anything, and waits up to 250 ms for that.

| option | why not |
| --- | --- |
| The leader's clock | One wrong leader would misdate every write. |
| Clocks in the greeting only, as in the prototype | It misses every later step, and needs all three nodes. |
| Clocks in the links' heartbeats | The time is the process's, and links belong to event loops. It would also come after the first records. |
| One median of all a node's peers | Cells on the nodes a, b, x and a, b, y and a, b, z each have a right majority if x, y and z are wrong alike, but a's five clocks don't. So each set of three nodes has a median, and the node takes the median of those. |

## Wrong guesses
- **That a correction each second is enough.** A step of one clock would then misdate up to a second of writes, and leave two notes, which put as much time in doubt as the step. So each reading compares the wall clock with the clock of deadlines, which it has read anyway, and takes a step in at once. Of 300 writes across two steps of ten and twenty minutes, 0.6.0 misdated about 200, and now none is. A kernel timestamp from before such a change is converted wrongly, so it is no longer trusted for a deadline, as after a step.
- **That two new nodes which disagree can note a step.** Readers doubt only the records before a step. Such nodes now note the difference each minute, and readers doubt that much time around each time in the minute.
- **That those two should both take the later clock,** since a dead battery sets a clock back. At every cold start a right node would then have followed a fast one until it met the third. Each keeps its own.
- **That any difference is a dispute.** When all clocks are set at once, the nodes follow up to a second apart, and all three noted a dispute of an hour. Settled nodes now need three answers in a row.

## Cost
Each peer takes a connection each way and two threads, which used 0.2 ms of CPU a second on an idle node with two peers. A reading of the time has two more loads and a comparison.
A node with a wrong clock that starts before its peers notes a step when it meets them, and readers then doubt as much time after it as the step, as they do when NTP sets a clock late.
A settled node that is alone ignores a step of its clock until a peer returns. `prune` still goes by the machines' own clocks, so that no vote can make records look old.
