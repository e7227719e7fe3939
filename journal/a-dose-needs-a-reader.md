# A `run_once` receipt needs evidence that the answer was read

## The problem
Four rounds of special cases had not ended the double doses ([4030](bugs/4030-dose-runs-twice-under-stock-clients.md)). Each said yes unless it had noticed a problem.

## The rule
A call fails by its timeout, by reading another reply, or by its connection's end. So a receipt needs an answer that was taken in time, by a station that is in step, on a connection that outlived it. [The manual](../docs/internals/repeats.md#at-run_once-addresses-only-an-answer-that-was-read-is-a-receipt) has the details.
The rule for UDP, the flag that lasted one reply and the exceptions for resets are gone. No bytes change.

| of ten quick doses, these ran | 0.7.0 | this rule | no receipts at all |
| --- | --- | --- | --- |
| pymodbus, libmodbus, mbpoll, modbus-serial, a pipeline, a pool | 10 | 10 | 1 |
| A client that resets, half closes or uses UDP | 10 | 1 | 1 |
| pymodbus after a poll that took 600 ms or was ignored | 10 | 1, or 10 with a timeout of 1 s stated | 1 |

Those figures are from the prototype, which a model built on 0.7.0.

## What else was tried
| option | why not |
| --- | --- |
| No receipts | It breaks every client above. |
| Freeing a command once another value has been written | A pulse's release can come before its retry. |
| Keeping every late reply back | It would break the slow polls of patient stations. It wasn't tried. |
| Closing a connection only after a repeat was held back | One pause then cost a minute of doses. |
| Comparing by station and not by host | [It dropped a quarter of healthy doses](bugs/4038-standby-server-and-udp-doses.md). |

## What the prototype got wrong
- **A slow answer needed no outliving.** The shard hurries an answer that has under 300 ms left, and any hurry counted as the station's going on. So a dose that took 200 ms, and whose station then closed with it unread, still earned a receipt. Only a repeat, or a node that gives the connection up, counts now.
- **It knew a repeating station by 128 bits that never cleared** on a busy connection. After a few dozen different doses, any connection passed for one, and was no longer kept across a failover. It now compares the last 16 digests.
- **It closed the connections of `unprobed_hosts`,** which a new connection can't help.
- **A move forgot that requests had overlapped.**
- **An inherited write lost its receipt at any address,** since an heir doesn't judge a logged write again. Now it does only at a controller that has `run_once`.
- **An undated first try could run after its settled retry.** That takes a connection past the budget for probes, and a retry on a new one. Such a write is now compared with the other connections' writes of the last 3 s, as a datagram is.
  Our first version also held it while the leader had unread history, as for a datagram. Seventeen seeds of about 4,000 then had unprobed hosts without writes for 3 s after a restart, so that part is left out. A leader that has restarted between the retry and the first try can thus still run both.

## The checkers
The prototype excused a swallowed repeat after any fault, slow reply or reset in its connection's whole life, even a later one. `sim/src/check/run_once.rs` goes by the manual's conditions instead: only replies up to the verdict count, and only a pause of that node or a fault on the stations' path.
It also has the other direction, which the prototype lacked. `TrueReceipts` fails on a receipt behind a late reply or a prompt reset, and on any `closed` receipt at such an address.

## What `status` says
Each port remembers the last eight hosts whose doses were answered without a receipt, and why. `status` names them only while the cell drops duplicates, since a station that never repeats a command has nothing to change. The repeat itself may come through another node.
