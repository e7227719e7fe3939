# 1308: a stray zero turned an RTU request into a broadcast that nobody sent

## Found by
A model that had written none of the product, on real processes.

## How it showed
An adapter added a zero behind each request, and sent pieces of 16 bytes. A write of 13 registers to unit 6 ran as "unit 0, holding 4102 = 32768". About one combination of address and count in 65,536 is hit.

## Cause
The request was taken to begin at any offset where a checksum passed. While the true request was incomplete, a false one that began with the zero could win.

## Fix
The start is chosen first, by evidence: bytes that came while the station awaited a reply, or that match what stood between its last two requests, are padding. Until that habit shows, zeros and CR LF stand in for it, unless they begin a plausible broadcast.
Another start counts only once no request can begin at the chosen one, or if it makes a request of just all that has come.

A rare zero can still make a whole frame that ends with a piece. If what follows the zero also begins a request, only further bytes decide, and without them the frame never runs. [The rule](../rtu-lengths.md) replaced three waits.

## Test
The finder's script and the case `rare_stray_zero_makes_a_broadcast` show the fault on 0.5.0, and pass. `a_rare_zero_makes_no_broadcast_wherever_the_pieces_end` was an expected failure, and `a_rare_zero_makes_no_broadcast_that_could_run` has the wait. `a_request_that_comes_so_behind_a_rare_zero_may_stall_anywhere` was an expected failure too, and passes.

## Cost
A true broadcast is dropped if its first byte comes alone within 100 ms of a reply, and its rest could begin a request. It also ends what was left of bug 415.

## Attempts
- Waiting until all other readings have failed was rejected by reasoning. A vendor's function has no length, so such a reading never fails.
- The first version took any leading zero for padding until a habit showed. A second model found that a broadcast in pieces then vanished if it was its connection's second request (`early_broadcast_loses_its_zero`).
- It also found that after two clean requests, a false frame beat a true one that had come whole.
- A third found that a request to unit 16 behind a zero passed for a broadcast's start, and was lost if it came byte by byte (`stray_zero_hides_unit_16`).
- The long wait first applied to any unit. A fourth model lost every broadcast to some addresses if its zero came 2 ms ahead.
