# Exception 10 goes by runs, and not by receipts

## The problem

In 20,000 seeds of `--repeats`, 907 stations took exception 10 for a command of which some try ran ([bug 1306](bugs/1306-exception-10-for-a-command-that-ran.md)). The checker passed them, since it shared the product's rule: a try with a receipt no longer counted.
A receipt shows that a station's TCP took an answer, or that the station left early. That is enough to let an equal frame run, since a plant repeats commands all day. It isn't enough to tell a station that nothing ran, where silence is always true.

## The options

| option | result |
| --- | --- |
| Trust only receipts that came within 100 ms | A cut can keep the request for longer than that, unseen. Rejected by reasoning. |
| Only the leader remembers the last minute | No exception for a minute after each failover, which is when most writes are dropped. Rejected by reasoning. |
| A Bloom filter of all commands | It needs no setting, but a false match makes silence a matter of chance, so that no test can demand the exception. Rejected by reasoning. |
| Every node keeps an exact set, for the controllers that give the exception | Chosen. It holds at most 50,000 commands, and a cell that overflows it is silent for a minute. |
| No exception on a young connection, since a first try may still be on its way | It would end the exception for every client that connects for each command. Rejected by reasoning. |
| A refusal bars equal frames on connections that are older than the refused try | Chosen. A proposal now says how old its connection is. |

The set replaced the judge's own index of unsettled commands, `follows_silence`.

## Wrong guesses

- The first version barred a connection that had opened at the very moment of the refused try. A scripted test showed that, and a lead of 10 ms now covers the error of a relayed time.
- The new checker first counted a retry that a station sends *because* of the exception.
- A connection that moved with its floating address passed for a new one, so its kept try ran (`--lossy 626`). The snapshot now carries its age.
- A killed node reads its log again, which was taken for a complete memory. A testing model renamed the controller first, and got a false exception. Such records now count as a gap.
- They were also dated by their reading, which revived refusals that were 15 s old. They now go by the wall clock, with 5 s to spare. A refusal in sealed history is forgotten by a node that restarts and leads within 10 s.

## What it costs

With the other fixes of repeats, 20,000 seeds of `--repeats` held back 95,377 new commands against 84,067, beside 1.2 million that ran. No exception 10 was false. The cost in CPU was not measured.

## The seeds that still fail

271,200 fresh seeds of all kinds found most of the wrong guesses above. Of 308,400 more, 13 failed.

| seeds | cause |
| --- | --- |
| `--lossy 9502216` | A kept retry came over 16 requests behind its refused try. It is fixed. |
| 9704731 | A handover overstated a wait (bug 1372). |
| `--no-ids 9701074` | A station with four ids gave up a pipelined poll, and took its answer for the next request's (bug 1313). |
| 9606783 | A station's timeout of 101 ms passed for a connection of under 100. |
| `--healthy 9100094`, 9807489 | Not traced. They have the message of bug 1392. |
| `--lossy 9802650`, `--repeats 9903512`, `--repeats 10300469` | Not traced. They have an unearned receipt, as in bug 1312. |
| 9806154 | Not traced. It has the message of bug 1372. |
| 10004510 | A cut kept an answer until its station's next poll under that id, across a handover (bug 1313). |
| `--lossy 9801175` | Not traced. A station took another request's answer. |
| `--lossy 10200126` | Not traced. A write was held back without need. |
