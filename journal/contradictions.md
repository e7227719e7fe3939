# Where two pages of 0.5.0's manual disagreed

A model that had written none of the manual listed 33 such places. Each is settled by the stricter reading if the product keeps it. Otherwise the page that claimed too much now says what the product does, and a shortfall that is a bug stays among the known issues.

| subject | how it was settled |
| --- | --- |
| Where the deadline ends | By the weaker reading: where the write leaves its node. No gate can recall it from the network. |
| Refusals without a quorum | By the weaker: past 1,024 they are counted. The promise links to that limit. |
| What a drop looks like | A timeout is the usual sign, and the reference has the others. |
| Abandoned commands | The promise stays at 300 ms, and the longer cases are bug 90. The figures for early drops stand on one page. |
| The length of a hold | By the weaker: it lasts until the old write has expired, which depends on the deadline. |
| The pause in an upgrade | Both held. The 3 s are those of a restart of one node at a time. |
| A forbidden poll | By the stricter: it gives an event. |
| After `SIGTERM` | Each held for one kind of address. |
| What the fence stops | By the stricter: passed connections too. |
| A station's timeout | One rule, in `will-it-work.md`. |
| What `run_once` stops, and equal frames within 100 ms | By the stricter, with the fixes of bugs 1302 and 1305. |
| How long the guard lasts | By the exact rule: a minute for a request that has an id, and otherwise 10 s. |
| Which faults the guard covers | By the stricter, with the fix of bug 1305. |
| The source address | By the weaker: it serves TCP, since UDP has no handshake that could end an old connection. |
| A planned stop | By the weaker: the first page now names the connections that it closes. |
| A lone node and the addresses | It takes none, since the fix of bug 1307. |
| Unsigned records | By the stricter, with the fix of bug 1363. |
| One stolen key | By the weaker: it holds while both other nodes are up. That is the assumption of bug 47. |
| Three restored folders | By the stricter for backups, with the fix of bug 1325. Snapshots stay an assumption. |
| `apply` with unchanged files | It exits with 0. The help's 2 meant a refusal. |
| `status` and a node that is down | By the weaker: it names that node, and exits with 1 only if it answers. |
| A reload under a revision | The page now names the certificate and the service's check. |
| Resends among the events | The help was out of date. |
| `overtaken` | Both held. The metric's entry now says how it differs. |
| A change during an outage | By the weaker: the first page links to the waits. |
| Unit ids | By the stricter, with the fix of bug 1367. |
| A note with `--lot` alone | Both held, and one page now says both. |
| What a passed connection makes uncertain | By the stricter: every controller on that host. |
| Watchdogs | The promise stays, and the cases that are left are bug 1311. |
| The severity of events | By the code: denials and observed changes are warnings. |
| Port 9 | The table of firewalls has it. |
| Quirks that need no setting | They need none. The reference says what each setting saves. |
