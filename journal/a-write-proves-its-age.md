# A write proves its age

## Problem
A station's TCP keeps a command through a cut, and delivers it after the station has given up. [The earlier design](backlogs.md) watched each machine for a cut of 300 ms, and excused every station that it couldn't watch:
one without DSACK, a dozing one, a lossy link, the 129th machine, the ninth connection. Models that had written none of the product found a wrong answer behind each excuse. A command ran 14 s late (1809), a busy poller was never covered (1808), and doses ran twice (1804, 1805).
Each fix had added another kind of station to tell apart.

## The rule
A write runs only if its own connection proves it younger than four fifths of its station's timeout, plus three round trips. Any segment from the station says how much it has sent. If the node has all of that, later bytes were first sent after that segment.
The segment is dated by the handshake, reply or probe that it answers. Silence is never excused. A host that can't be proved is listed in `unprobed_hosts`, and its writes are logged as undated.

## Options
| option | figures | verdict |
| --- | --- | --- |
| A limit of 190 ms, below Linux's first repeat | It lost 22 of 1,200 writes at 1% packet loss, and 18 of 20 from a dozing panel. 500 idle connections took 31 to 45% of a core. | Too dear, though it ends bug 90 with no setting. |
| Three fifths of the timeout | The panel lost 18 of 60, and 500 connections took 27%. | Too dear. |
| Four fifths | See below. | Chosen. |
| TCP's timestamps | By reasoning: a repeat carries a new one. | They show a queue, but no loss. |
| One probe for all of a host's connections | By reasoning: it can't see one connection's loss. | Kept only past the budget, with its writes undated. |

A kept raw socket, cached sequence numbers and shared wake-ups cut a probe from about 60 to 25 µs.

## What it costs
These ran side by side with 0.6.0 on a loaded machine. The rows on CPU compare 0.6.0 with fat LTO against a build without.

| | 0.6.0 | now |
| --- | --- | --- |
| Writes lost of 3,000, at 1% loss, waiting for each answer or on a timer | 0, 0 | 0, 0 |
| At 5% | 15 | 9 |
| Writes lost of 60, from a panel that sleeps for 307 ms | 0 | 0 |
| For a second | 0 | 48, and none with 3 s stated |
| Percent of a core for 500 idle connections that may write | 1.2, 1.2 | 8.5, 8.2, and 3.2 with 3 s stated |
| For 6,000 | 2.3, 2.2 | 19.9, 19.3, 19.5 |
| For 6,000 with 3 s stated, or read-only | | 15.7, or 3.4 |
| For 200 connections that poll 20 times a second | 6.8, 6.5 | 9.2, 8.8 |

With 6,000, each connection's first write ran, and 4,641 of them were undated.

A third of a hall's flood took 10.9, 11.1 and 10.3 CPU seconds against 9.6, 9.0 and 8.8, both with fat LTO. It lost 126, 1 and 0 of 44,064 writes against 0, 2 and 0. That build had all other changes of 0.7.0 so far.
The event loops were level, at 5,041 samples against 5,168, and sending probes took 0.01%, since replies replace them. The difference was in the thread for addresses, which this rule doesn't use (bug 2280).

Four idle connections take 22% of a link of 19,200 bit/s. We worked out that fifteen would fill it, and then measured that twelve made it collapse. So each host has a budget too (bug 2003).

## The budget
Unbounded, 5,000 idle connections took 70% of a loop. Now a loop spends 8,000 probes a second, counted as if every connection were idle, and each sweep shares them out anew. Keeping no state between sweeps avoided a second set of rules for connections that close, move or change their rights.

1. Each host gets one, so that the others have something to go by.
2. Next come connections that have lived through a gap in their host's proof.
3. Then come those that have written, and then the rest.

The second step was not in our first plan, which let any of a host's connections vouch for all. A witness is proved clear a few milliseconds after a cut, and an unprobed connection's TCP repeats its abandoned write hundreds of milliseconds later. That would have been weaker than 0.6.0.
We first meant to prove all of those at once, outside the budget. For 6,000 that is half a second of work, which would starve the others' proofs and open the next gap. So they borrow the writers' places for one sweep.

Dropping writes past the budget was no option, since a quiet panel's Stop must run.

## What failed, and wrong guesses
- **The prototype dated a new connection from its handshake's last packet.** A cut can hold that packet too, so only the SYN-ACK proves anything. Dating from there lost a dozing panel three writes in six: its slow handshake had aged the proof, and one quick reply then took the allowance for round trips away.
  A proof now keeps the round trip that was known when it was made.
- **It renewed a proof over bytes that lay unread,** which would have dated them too late for a receipt. They now keep the proof that they came under.
- **It took a host for proved when a reload gave it the right to write.** Those writes are now undated for the few milliseconds that a proof takes.
- **It forgot in a handover that a station answers probes** (bug 2002).
- **A simulated write ran 200 ms old under a limit of 128.** We suspected the counting of answers. The simulator's acknowledgements didn't say how much their station had sent, as Linux's do.
- **We expected a single lost packet to stage bug 90 under a stated timeout of 150 ms.** Nine writes of ten ran. Presumably the probe's acknowledgement hastens the repeat, so that they came in time. The case now loses every copy for the whole timeout.

## What remains
Each is an assumption, with two histories that bring the node the same packets.

| assumption | one history | the other |
| --- | --- | --- |
| A station waits as long as is stated. | The network keeps an impatient station's write between two probes. | A patient one sends it later. |
| A round trip is what the handshake showed, up to 300 ms. | A cut of 900 ms holds the handshake's last packet and the first write. | The station is far away or asleep, and its write is new. |
| No TCP proxy is in between. | The proxy gets a write 6 s late, and passes it on. | Its station sends it then. |
| A station's segments say what it has sent. | uIP's write is lost, and repeated 3 s later. | It is first sent then. |

A second reader took the second for a choice, since the node could refuse both writes. [Bug 2283](bugs/2283-cut-in-a-handshake-runs-abandoned.md) has since ended it.

Through HAProxy, an abandoned dose ran after 6.7 s, and one whose answer was lost ran twice. With the proxy in `unprobed_hosts` that retry was held back, since an undated write earns no `run_once` receipt.

For uIP we read its source, and built nothing. Every segment has the number of its oldest unacknowledged byte, so no probe can show the rest. We weighed three ways around that:

- Its IP ids rise by one with each packet, so a loss leaves a gap. So does any packet to another host.
- It ignores an empty keepalive, which would tell it from lwIP. That is a guess about a kind of station again, and would change only the mark in the log.
- Calling every stack without TCP options undated would let no controller with lwIP repeat a `run_once` command within a minute.

So it keeps its one special rule: after a lapse, its next request within 10 s isn't trusted.
