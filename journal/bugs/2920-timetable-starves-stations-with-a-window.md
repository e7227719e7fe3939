# The timetable starves stations that keep few requests open

**Fixed.** No release had it. A model found it in [timed runs](../untuned-loads.md).

With `plant run --preset hall-flood --tick-ms 100 --window 2` on nodes of two cores, one run in three lost 1,864 of about 200,000 polls, and no write. 0.6.0 lost none in three.
While the timetable started after 5 ms behind, all six runs lost polls, on large nodes too. With no timetable, large nodes lost none.

We infer the cause from the code. A station with two requests open counts as a pipeline, so it is read once in a period, and its replies wait as long. It then gets at most two requests through in each period, and gives the others up after its timeout.

Later runs bore that out. The load lost 0.1% of its polls with the timetable, 1.8% with its early start, and none without it. It also lost none in two runs that read a station at once while it had as many requests open as ever.

[The timetable is gone](../full-nodes.md). Polls now wait for company only in a turn that follows one with work left over, which `a_full_loop_gathers_only_polls_and_only_those_of_many_connections` tests.
