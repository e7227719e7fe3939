# Stalled links, backlogs and real clients in the simulator

## The problem

Millions of seeds passed on commit 36dc325, and yet tests with real sockets found wrong answers in
it. The simulator's world lacked the faults, or its checkers restated the engine's own rules:

- A packet that had passed the fence always arrived within `wire_time`.
- Stations were wired straight to their node, so a cut never left anything in their TCP.
- Stations never closed a connection unless they had timed out, and never restarted their ids.
- The resend checker asked whether the engine had obeyed its table of exceptions. It didn't ask
  whether the station had meant a new command.

## What was added

The faults `StallCable`, `StallPath`, `StallSide`, `Unplug`, `CutStations` and `Slew`. Stations now
have TCP connections with backlogs and retransmission timers, three ways of numbering requests,
and three ways of parting. The node's backlog rule (`qgate-backlog`) runs unchanged inside.

The new checkers judge from outside. For example, a write counts as *reported* if its node replied
to it and no fault could have kept that news from the peers for the next 40 ms.

## The released engine fails them

These were run on the engine of 36dc325, before any fix.

| scripted test | result |
| --- | --- |
| Six times: connect, read, write, close | 1 write of 6 reached the controller |
| A repeat on a healthy cell, after a close | Answered from the log, and never sent |
| A follower is killed before it answers, another station writes, the first resends | Carried out twice |
| A write lies in the leader's stalled cable | Record 10 arrived after record 14 |
| A follower's monotonic clock is slewed by 2 s, and its peers pause | Forwarded late |
| A write times out on a stalled device, and the leader shuts down | 6 more writes went to the device before it answered a read |
| Two disks are wiped beside a survivor that is behind | The cell took writes again by itself |
| The quorum is lost for 1 s | 727 drops were counted, of 365 |
| The leader's disk stalls while its followers are cut apart | 11.1 MB of log waited after 9 s, against a bound of 8 MiB |

Of 2,000 random seeds, 922 failed: 826 on `CountedOnce`, 83 on `OnlyResendsAbsorbed`, 10 on
`ChainOrder` and 3 on `ResendsRunOnce`. A seed names only its first failure.

The cure for slewing lies outside the engine: the node now reads a clock that nothing slews. So the
setting `raw_clock` keeps both cases, and one test shows that the old clock makes a write late.

## Wrong guesses

- The first model of a stalled cable held packets only when they were sent. A packet that was
  already on its way, or held in another node's cable, went straight through. The node heard its
  peer in the middle of its own stall, and 11 seeds in 5,000 wrongly blamed the backlog rule. Packets
  are now held on arrival too.
- A paused process can't watch its cable. If a cut of under 3 s falls inside a pause, nothing shows
  it. The checker demands the 300 ms limit only of a running process, and the 3 s limit of all.
- The first checker for late writes demanded a `late` record for every stalled write that missed its
  deadline, and 46 of 8,000 seeds failed. A short stall looks exactly like a delayed acknowledgement,
  so the line has no evidence. The checker now demands the mark only past TCP's longest delay, and a
  scripted test demands it at 80 ms for a device that has been measured.
- The first excuse for disorder was too wide. It covered any stall of the path during which the leader
  was silent at some time. The real plant then found a write overtaken in just that way, which the
  simulator had let pass. The excuse now needs a silence that begins by the write's deadline, or a crash.

## What the seeds found in the new engine

| rate | fault | cure |
| --- | --- | --- |
| 1 in 200,000 | A machine was replaced in the last steps of its own recovery, while a peer recovered too. The peer took the old machine, and the third node the new one, so two quorums forked the chain. The released engine has the same rule. | A recovering node asks the third node about any peer that is past its first round, and not only about a full member. |
| 1 in 50,000 | A restarted node gave an unreported write the answer of the sealed record that had replaced it. A resend was confirmed from the wrong record. | The write must be in the log, or open in the chain's summary. |
| 5 in 150,000 | A doubt that committed three terms after it was logged wasn't counted. | A process remembers each term that it led until that term is committed. |

## Tests that were replaced

A leader that loses power or its cable now shuts each controller with a write in flight for
`transit_max`. In a simulated hall's flood, a 300 ms fault then lost 657 and 187 writes of the other
nodes' stations, where the limit was 36. Both tests keep that limit on loopback, where nothing lies
in transit. With the default `transit_max` they keep it for all other controllers.
