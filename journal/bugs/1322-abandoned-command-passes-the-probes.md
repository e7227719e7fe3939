# 1322: an abandoned command ran in spite of the probes

## Found by
A model that had written none of the product, on real processes.

## How it showed
A command that a cut had held up for 0.43 to 0.84 s ran: after one lost packet in the handshake, from a link-local address, and behind a duplicate of an old acknowledgement.

## Cause
The allowance included the kernel's round trip, which was the handshake's whole second. Probes lost the address's scope. And any bare segment counted as an answer.

## Fix
An idle connection's round trip is also measured from its probes, as long as each has had just one answer. Probes keep the scope.
From a station that reports each probe as a duplicate, one segment that says nothing new counts as silence. A second counts as life again, since the station may have stopped reporting. So two duplicates in different rounds, or one from a stack without such reports, can still hide a stall, as a part of bug 1314.

## Test
`slow_handshake_lets_abandoned_command_run` shows the fault on 0.5.0, and passes. The finder's three scripts pass. `a_probe_to_a_link_local_station_keeps_its_link` and `an_old_copy_is_no_answer_from_a_station_that_reports_its_probes` weren't run on the old code.

## Cost
None was measured.

## Attempts
The first version still expected reports after a long lapse, and so took a round longer to trust a reformed machine.
