# Where the console's counts come from

## Problem
The plots summed each node's own samples, matched by their age. After a leader restarted, the time that it had led showed no writes. After a pause of 30 s, its samples lay 30 s off. "Writes" counted arrivals, even with no cell writable.

## Options
- **Mend the counters.** Samples could carry their time, and every node could count every committed outcome, so that any survivor has the whole picture. That is more work for each write on the event loop, and a restart of the whole cell would still lose it.
- **Read the chains.** They are the one record that outlives all of that, and they are what `qgate log` reads, so the two agree by construction. We built this.

A search can yield tallies in place of entries, so choosing a copy and failing over came with it. The serving node counts in the background, for all of its open pages at once. It starts a count every 2 s, or five times as long as the last one took.

## What it costs
The figures are 1 to 5 s old, and more on a starved machine. While a cell has no quorum its refusals aren't in any chain, so that one figure still comes from the counters, under its own name.
Polls aren't logged. Their samples are now padded for the time that a node missed.

## Check
`crates/qgate/tests/admin/totals.mjs` pauses a leader, restarts one, and then stops two nodes. It reads every point of three plotted lines off the plot's own axes, and holds them and the totals against `qgate log`. In one run, both had 6,451 dropped writes of 17,413.
