# A sudden flood loses a few writes that 0.6.0 keeps

**Open.** A model found it in [timed runs](../untuned-loads.md).

- Nodes of two cores that go from idle to two halls' flood lost 15, 4 and 2 of 100,000 writes. 0.6.0 lost no write, but 128 to 232 polls. A timetable that starts after 5 ms behind lost neither, but it has [its own cost](2920-timetable-starves-stations-with-a-window.md).
- Those nodes lost 2 writes of one hall's flood in one run of three, and 0.6.0 none.
- A normal hall with `--burst 0.5:0.05:20` lost 6 to 16 writes in three runs of nine, one of them with no shared thread. 0.6.0 lost none in three, and its p99.9 was 13 to 22 ms against 18 to 39 with the shared thread.

No promise broke in those runs. The losses aren't traced, and have no test of their own. The known issues list them in the line of bug 1549, on overload.
