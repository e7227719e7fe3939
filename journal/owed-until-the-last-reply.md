# Without ids, a request is owed until its last reply

The part on exception 5 was replaced in 0.7.0 by [a line that never guesses](a-line-never-guesses.md).

## Problem
[The rule for replies without ids](replies-without-ids.md) knew only of requests that had timed out. Two more kinds can still get a reply: one that had exception 5, and one whose answer was given up as lost. Both gave wrong answers in plain use (bug 1309).

## After exception 5
A busy unit answers out of turn, so no other answer clears such a request. Many units never say more.

| option | result |
| --- | --- |
| Owed for ever | One exception would cost a unit its like requests for good. Not built. |
| Send like polls, and withhold their replies | Each would cost the whole line a timeout. Not built. |
| **Owed for 30 s. A reply goes to the request that it fits better, or to nobody, and like polls aren't sent.** | Chosen. The finder's rejected write got its exception, and 0 of 20 reads were wrong. |
| A fresh 30 s at each exception 5 | A register that always got one, read every 10 s, left a screen 0 of 50 answers. So a read that was once waited for in vain isn't waited for again. A write always is. |
| A read that was fetched again keeps its first limit | The next slow read was then never owed, and its value went to another register. A fetched read is now an ordinary debt, which one probe clears. |
| Only the leader remembers | A successor confirmed a rejected write. Every node now keeps such writes from the chain, and unanswered ones too (bug 1321). |

## After a lost answer
The request becomes a debt, and a probe of another size goes before the poll is asked again. These are the writes that missed their deadline in the line's model, with one packet in 20 lost. The tests allow 0.5%.

| version | Modbus TCP without ids, on Linux | an echoing gateway on lwIP |
| --- | --- | --- |
| No repair while any debt is open, as before | 18.3% | 2.8% |
| Repair in spite of debts, which is safe now that each repair leaves one | within the limit | 0.8% |
| **And those probes don't use up the count of hurried ones** | within the limit | within the limit |

We first guessed that a lost probe was being held against its unit. Changing that changed no figure.

## Beyond 30 s
That limit was a guess at both ends. A later sequel still went astray, and a unit that never sends one lost 30 s of polls that 0.5.0 had served.

| option | result |
| --- | --- |
| Keep each like reply until a probe has been answered | A unit that misses the request as it finishes defeats it, and one that ignores probes would stop its line for good. Used only for the first like write after 30 s, which can't be asked twice. |
| Ask in another size, and trim the answer | It reads registers that no station asked for. Not built. |
| **Ask a like poll until more replies are equal than sequels are due** | Chosen. It needs no probe and no guess about time. In the line's model, all polls got their own values with a sequel after 5 s and after 100 s. |

Values that change with every read never agree. They get no answer for 30 s, and the third reply after that, since silence for good would be the worse fault.
