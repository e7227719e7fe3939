# What the stations' side costs

This declined to move a connection's order into its session. [One ring](one-ring-for-a-connection.md) has since replaced that design.

## The problem
Reading the stations and replying took [17% of a full node](capacity.md). The aim was to halve that, and to remove 2,000 lines. **Both were missed.**

## What each change gains
These are instructions for each request of a hall's flood, summed over three real nodes under callgrind with slowed clocks, built with thin LTO. Each is one run.
The last made 0.97 sends to stations for each request and the others about 0.88, so its last row is too high. A fourth run batched far more, and we left it out.

| | c0d7b3b8 | pipelines that are reused, 26ba8813 | no searches for a poll, b02fb4ee |
| --- | --- | --- | --- |
| Taking a request in the engine | 587 | 511 | 521 |
| Releasing it | 634 | 378 | 320 |
| Taking its end | 917 | 572 | 542 |
| Handing that to the session | 270 | 272 | 222 |
| Sending the reply | 800 | 796 | 706 |

That is 900 of about 54,000. In three alternating profiles, the stations' functions fell from 1.01, 1.07 and 1.02 times the samples of the controllers' crate to 0.86, 0.95 and 0.93. The nodes' total CPU didn't change measurably.

- **A connection's state was built and destroyed for nearly every request,** and a poll had a slab entry beside it. A poll now has one small entry in a pipeline that the next connection reuses.
- **A poll searched three lists of writes.** A session now has a bit for each function that its writes have had.

We first counted without LTO, which promised twice the gain. The compiler had already removed that half.

## The bare ACK is real, and avoiding it gains nothing
Linux sends one when a read empties a socket after two small segments. It took 2.3%, 3.0% and 3.5% of a node at one, 1.5 and two halls. We first measured 0.2%, since a tail call hides `tcp_send_ack` from the profile.
A preloaded library, which is in the commit before this file, peeked and consumed only after 160 bytes.

| % of a node's samples, three runs | reading | peeking |
| --- | --- | --- |
| The ACKs | 2.5; 2.1; 2.0 | 0.5; 0.4; 0.3 |
| All of `recvmsg` | 5.5; 4.8; 4.8 | 5.1; 5.1; 4.5 |

We suppose that vain reads and the freeing of cold buffers took the gain. It would also hide a FIN or a reset behind old bytes.

## Not built
- **Moving the order into `session`.** The ring merges a request's tries and outlives their replies, while the order keeps each try, so neither replaces the other. Routes, quorums and commit times would all have to cross to the shard.
- **One entry from socket to socket,** for the same reason. A poll has two, and a write more.
- **Taking back a waiting write's timer.** Each sweeps its cell even if the write has gone on. We counted 0.13 sweeps for each request, where the cells' own pace needs 0.08.

The stations' side had 6,984 lines by our count, and has 7,393, some of them for UDP.
