# The timetable starves stations that keep few requests open

**Open.** A model found it in [timed runs](../untuned-loads.md).

With `plant run --preset hall-flood --tick-ms 100 --window 2` on nodes of two cores, one run in three lost 1,864 of about 200,000 polls, and no write. 0.6.0 lost none in three.
While the timetable started after 5 ms behind, all six runs lost polls, on large nodes too. With no timetable, large nodes lost none.

We infer the cause from the code. A station with two requests open counts as a pipeline, so it is read once in a period, and its replies wait as long. It then gets at most two requests through in each period, and gives the others up after its timeout.

A fix would read a station at once while it has as many requests open as it ever had.

`one_slow_scan_leaves_no_period_on_a_loop_that_keeps_up_with_the_next` is expected to fail. It shows only that the period stays, and no test shows the lost polls.
