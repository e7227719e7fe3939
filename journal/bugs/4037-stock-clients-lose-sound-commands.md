# 4037: stock clients lose sound commands on a healthy cell

Five of these are fixed, and two are open. Models that had written none of the product found all, on real processes of 0.7.0.

## Fixed
| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| modbus-serial was closed 256 requests after a drop under the id 0. | From 255 to 0 was no step, so the id seemed spent. | It is the next id after a count. Such a count never passes for one of 256. | `modbus_serial_comes_round` |
| It never got a slow answer under the id 1. | The opening id was no id for good. | It is one at the end of a count. | The same |
| A UDP script's second Start was dropped. | Only a next request settled the last write of a count. | So does a rest of 10 s, or of two timeouts. | `second_udp_download_loses_its_start` |
| One old loss dropped a connection's closing write. | The kernel counts segments out of order for life. | Only those since the last proof count. | `a_close_is_suspect_only_after_a_loss_since_the_last_proof` |
| At a round trip of 40 ms, a prompt answer didn't free the repeat. | A proof got as old as its interval and two round trips. | It is renewed up to a quarter sooner, which does for round trips up to about 50 ms. | `a_proof_leaves_a_near_station_three_fifths_of_its_timeout` |

A UDP resend that first reaches a node over 10 s late now runs, where 0.7.0 held it back for a minute. The manual only ever spared one that is sent at once.

## Open
No fix was built for these. Each has two histories with the same packets, and we keep the safe side.

| | one history | the other |
| --- | --- | --- |
| With a timeout stated, a first request's slow answer is kept back (`stated_timeout_starves_a_first_request`). | A patient station begins a count with the id 1. | A station with the fixed id 1 has timed out, and would take the answer for its next request's. |
| The answer that follows exception 5 frees no `run_once` repeat (`answer_after_exception_5_frees_no_repeat`). | The station reads both replies, and doses again. | libmodbus takes the exception for a failure, and retries. |

Giving the patient station its own `station_timeout_ms` cures the first.
