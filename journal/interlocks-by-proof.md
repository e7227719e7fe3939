# Interlocks by proof

## The problem
[The first interlock](interlock.md) let a start pass unless some detector had noticed a loss. Testers found nine ways round the detectors (bug 4033), and one campaign started 46 lots on a mixed recipe. A reset that reaches no node can't be detected at all.

## The rule
A model built a prototype against 9187eef8, and another model rebuilt it for level 8. [The manual](../docs/internals/interlocks.md) has the three proofs.

| rule | why not, or why |
| --- | --- |
| More detectors | None can see a reset that reaches no node. |
| Only the start's own connection | It is the smallest sound rule, but refuses every panel and every writer that closes. |
| That, or any write since the previous start | It mixes lots after a lost start or an abort, and refuses a panel's second lot. |
| **Own connection, a probe after the start, or an orderly close for one start** | Chosen. The prototype took four campaign seeds from 14 mixed lots to none in 7,068 starts. |

The prototype's third proof was weaker than the old rule after a node's death: two of its five mixed lots in 24,000 seeds were such. So it now ends when a node is lost or cut off, or any connection of that host breaks or falls silent.
**That much still rests on noticing,** and so the notes of a broken or silent connection and of a cut have stayed. No open connection depends on them. We weighed asking all three nodes after the host at each start instead. A node that is down for days would then refuse every such start, and a planned stop would lose what its node knew.

The notes that took a loss back have gone, with the vouching for a whole move, the check of who is in touch, and the fix of bug 3300.

## Where we left the prototype

| the prototype | now | why |
| --- | --- | --- |
| Each mark said up to which start it was shown. | Each waiting start lists what it has asked and heard. | A later start's proof stood for an earlier one's. |
| A move matched connections by address and port. | The parcel carries the name. | One source port can lead to a node's own port and to the floating address, which is bug 3300 again. |
| A trimmed write counted only for its own host's start, and until the second lot. | It counts for any start, while its host is the last writer of another setpoint. | A panel's start passed after the server's loss. A whole download now clears the panel's traces at once. |
| `unprobed_hosts` counted as proved. | They have no second proof. | That was a yes without evidence. A connection past the budget for probes gets one on demand. |
| Any setpoint behind the start spoilt the probe. | One that repeats the value doesn't. | A cyclic writer would have refused a share of a panel's starts. We didn't measure that share. |
| A start's note had a named id. | It has the leader's own sequence. | It pushed other named records out of the chain's memory. |
| It lowered the floor of the healthy seeds from 10 starts to 2. | The old seeds keep their floor, and all seeds check that a lot starts if and only if its setpoints were taken. | The floor only stood for that. |

With panels, 5 of 400 healthy seeds refused a start, as one of the prototype's 600 had. We took them all for one cause: a leader that is handing over logs nothing, so a planned handover now waits for the probe's answer. That cured one. In the other four a move of the address held the writer's connection and waited for the start, so a held connection now answers too.

Seed 2208 of `--interlocks` mixed a lot after a reset that had destroyed a pipeline behind the connection's first request. That looks just like a station that ends each request's connection with a reset, which 0.7.0 serves, so it stays within the third proof. We widened the checker's excuse to that, and the promise says so.

A review then found four gaps in trims and denials, which are bugs [4371](bugs/4371-second-trim-hides-a-lost-setpoint.md), [4372](bugs/4372-counted-denial-passes-the-interlock.md), [4373](bugs/4373-old-trim-refuses-a-whole-download.md) and [4375](bugs/4375-repair-hides-the-next-loss.md).

## Until the raise
Level 7 has no words for proofs, and a leader of 0.7.0 judges by its own rule.

| option | why not, or why |
| --- | --- |
| Refuse every start. | No plant could upgrade while it runs. |
| Note each setpoint's connection as silent, and as heard around its own start. | That is the first proof in old words, and very safe. But it refuses every panel for as long as the upgrade is unconfirmed, and the log would lie. |
| Keep the old rule beside the new. | It is twice the code. |
| **Send the notes of losses that the third proof needs anyway.** | Chosen. 0.7.0 heeds them, and gets none that takes a loss back, other than for a connection that has moved whole. A new leader wants the start's own node, or no node lost since the setpoint. |

We first thought that the fold of level 7 had to stay exactly 0.7.0's. `verify` doesn't compare that part, so it need only have the same layout and be no bolder.

## A new interlock
We expected `new_interlock_misses_the_first_fault` to stay open, since an unwritten address looks like a gap in the range. But the gate need not tell them apart for good. After a fault it refuses the first start, names all the unwritten addresses, and forgets them at the next download.
An interlock that is there from the chain's beginning has no such step, or an election at start-up could refuse a new plant's first lot. So the loss of an address's very first write stays a limit.

## Exception 5
It no longer confirms a setpoint. Logging the answer that follows it would keep such devices working, but needs a new record. Modbus reserves that exception for programming commands, so we took the plain rule.

## What was measured
All of this ran on a crowded machine.

| what | result |
| --- | --- |
| The 17 reported cases, and both on healthy use | All pass. |
| 14 campaign seeds of 30 s on four cells, with TLS, UDP, kept connections and planned stops | 243 faults and 5,702 starts, with no mixed lot. Seven starts of pipelining stations were refused for a later setpoint that was dropped behind them. |
| `start_needs_its_setpoints.py` | 43 of 43 lots started, and 43 of 53 under faults, with none mixed. |
| A real 0.7.0 beside this program, in three mixes, with all three upgraded, and after the raise | Lots started by one connection, a panel and a connection for each write. No cut, rejection or kill mixed one. |
| 9,000 seeds of `--interlocks` | 16,916 starts. Seed 2208 is above, and 12624 found [bug 4241](bugs/4241-dropped-repeat-hides-another-value.md). Seeds 2043 and 11330 broke other promises, and weren't traced. |
| 1,200 healthy seeds of `recipes.rs` | Each lot started if and only if its setpoints were taken. |

## What it costs
- A writer that closes, or uses UDP, must write each setpoint once before every start. That includes a panel that trims one and disconnects.
- A start by another connection waits for a probe. Its median was 2.3 to 3.1 ms, where the prototype had measured 0.8 without one. It is refused if the writer is in `unprobed_hosts`, or answers after three quarters of the deadline, and a Stop behind it waits that long.
- Each start adds a note, and so does each answer to a probe and each close of a setpoint's connection.
- The code has grown.
