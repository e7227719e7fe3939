# 4202: Three failures were passed over, and some listeners had no files reserved

## Found by
A model that read the code of 0.7.0. None was shown on real processes.

## Causes and fixes
| lead | result |
| --- | --- |
| A parcel was dropped uncounted if its port wasn't listening. | Its former holder now counts it ([bug 4010](4010-acknowledged-writes-vanish.md)). |
| A failure to save the known bypasses was never reported. | It is still tried again each second, and the node warns when that begins. |
| A failed update of the filter's ways to the peers was recorded as done. | Only one that has worked is recorded, so the next round tries again. |
| Three files were reserved for a controller, which can have six listeners and two doorbells. | `files_needed` adds those of UDP and TLS. |
| A node that runs out of files says that its disk has failed. | I left that. The message ends with the system's own words, and stations can't take the reserved files. |
| A long packet could reach an assertion in the transport. | That assertion was gone already, and `an_overlong_packet_is_refused_and_stops_no_sender` tests it. |

## Test
`each_listener_of_udp_or_tls_needs_its_own_files`. The warning and the retry have none.

## Cost
A node needs up to six more files for each controller with UDP or TLS.
