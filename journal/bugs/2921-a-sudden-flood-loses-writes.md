# A sudden flood loses a few writes that 0.6.0 keeps

**Open.** A model found it in [timed runs](../untuned-loads.md).

- Nodes of two cores that go from idle to two halls' flood lost 15, 4 and 2 of 100,000 writes. 0.6.0 lost no write, but 128 to 232 polls. A timetable that starts after 5 ms behind lost neither, but it has [its own cost](2920-timetable-starves-stations-with-a-window.md).
- Those nodes lost 2 writes of one hall's flood in one run of three, and 0.6.0 none.
- A normal hall with `--burst 0.5:0.05:20` lost 6 to 16 writes in three runs of nine, one of them with no shared thread. 0.6.0 lost none in three, and its p99.9 was 13 to 22 ms against 18 to 39 with the shared thread.

No promise broke in those runs. The losses aren't traced, and have no test of their own. The known issues list them in the line of bug 1549, on overload.

## Without the timetable

Nodes of two cores that go from idle to two halls [lost nothing in three runs](../full-nodes.md). The bursts are still open.
On such nodes they lost nothing in two runs, but their 99th percentile was 16 ms against 0.6.0's 4. On a noisier host they lost 22, 11 and 0 writes under three variants of the intake, and 0.6.0 none.
In a trace there, writes waited up to 41 ms to be read. With no shared thread they waited 8 ms at most, and none was lost. That is one run of each.

## Since then
The timetable is [gone](../full-nodes.md), and nodes of two cores [no longer share a thread](../first-second-of-a-flood.md#bursts-on-two-cores). With sharing switched off, six runs of the bursts lost 7 writes in all, and 0.6.0 lost 6.
A flood's first 50 ms are still slower than under 0.6.0, and larger nodes still share, so this stays open.
