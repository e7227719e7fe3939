# 1511: a UDP answer counted as taken once it was sent

## Found by
A model that tested 0.5.0 on real processes.

## How it showed
A leader lost its cable to the stations as the controller ran a dose. The answer couldn't leave, the write got `delivered`, and its retry ran again.

## Cause
UDP acknowledges nothing, and a send succeeds without a carrier too.

## Fix
Partly fixed. At `run_once` addresses it takes a prompt next request, as [bug 1302](1302-run-once-command-runs-twice.md) says. Elsewhere it is open.

## Test
`a_datagram_that_a_cut_has_lost_settles_nothing` and the case `lost_udp_answer_frees_resend` are expected to fail.

## Cost
None beyond that of bug 1302.

## Attempts
None was built for other addresses. Demanding a prompt next request there would stop every slow heartbeat. Waiting until a peer has been heard after the answer is left to try.
