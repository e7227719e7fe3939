# The shape of the manual

## Problem
The manual grew with each fix, since every new branch in the code got a sentence.

| version | words in `docs/`, by `wc -w` |
| --- | --- |
| 0.3.0 | 22,400 |
| 0.4.0 | 29,300 |
| 0.5.0, before this change | 46,000, in 31 files of one folder |

A model that reviewed 0.4.0 found two pages that a controls engineer could use, and passages such as this one:

> It is five if that unit's replies all look alike, and about eight if it is polled and ignores every other read, or twenty if it also takes over a sixteenth of `timeout_ms` to answer.

That is true, and tells nobody what to do. The pages were named for mechanisms, so commissioning a hall took five of them, and the advice for a station lay in four. "Release" meant a version, a bypassed cell and an archived segment.

## Options
These were weighed by reasoning, and only the last was written.

| option | verdict |
| --- | --- |
| Keep the pages, and shorten each | No. The reader would still have to know the mechanism in order to find the page. |
| Write 9,000 words, and delete the rest | No. Independent checks take their promises from the exact rules, and a verifier was written from the formats. A limit that nobody states looks like a bug. |
| Put the exact rules at the end of each page | No. That is how the pages grew: a fix adds its case to the nearest paragraph. |
| Users' pages by task, a generated reference, and internals | Chosen. |

## The shape
| where | for | test of a sentence | words |
| --- | --- | --- | --- |
| `README.md` | Someone who decides whether to read on | Could it change that decision? | 650 |
| `docs/*.md` | Someone with a task | Does it say what to do, or what to expect? | 12,200 |
| `docs/reference/` | Someone who looks up a name | Its tables come from the code, and a test compares them. | 5,500 |
| `docs/internals/` | Someone who checks or changes the gate | Is it a rule, a limit, a format or a reason? | 33,100 |

- A rule on a user's page has at most three sentences. Its cases are in the internals, as a table where they had been a chain of "unless".
- A user's page gives advice that is safe in every case, even where a weaker one would often do. "Connect again after each timeout" replaced three assumptions about kinds of pipeline.
- A known issue says what an operator sees and, if there is a way, what to do. They are grouped by harm. The old list had 24 outages in a row, with those that last until somebody acts among those of 350 ms.
- What no gate can prevent is on the page of promises, and not among the bugs, since it is for the plant to mend and no version will.
- "Release" is only the command. A numbered program is a *version*, and a segment that has left a node is *offloaded*.

## What checking found
The commands were cut out of the pages by a script, and run on six nodes in network namespaces, as a retrofit of two halls.

- The example of `pass` named stations that the page never declared, and `apply` refused it. Declaring the plant's first station shuts out every other host, which the page now says.
- `doctor` on the first node of a retrofit logs an error about the source address, because nobody on the empty isolated switch answers. The page now says that this is normal.
- The page on TLS led to [a packaged node that couldn't read its certificate](bugs/1199-packaged-node-cant-read-its-certificate.md).
- P2 said that a node drops a write after 300 ms of silence. That is the bound, and drops begin at 225 ms ([bug 940](bugs/940-one-lost-packet-passes-for-a-cut.md)). The same holds for 220 and 300 ms, and for 2.5 and 3 s, so the pages give both ends.

A model that had seen no code then commissioned two halls from the pages alone, and sent 13 corrections. Running the commands had found none of these, since each command worked:

- The night shift's page said to start the nodes and then move the cables back, while `status` said the opposite. `status` was right, since a node that missed the release serves the cell at once.
- The example of `may_reach` was a time server, and one request for the time made every value uncertain. We first wrote a warning, and then changed the product.
- `--learn-rules` also suspends a tag's `Min` and `Max`, which "bind every host" had denied.

One correction named an option that `report` doesn't have, so check a reader's cure against `--help` too.

## What is left
`qgate archive` still prints "released" for offloaded segments, and a stored file has that name. The internals are nearly three times as long as the users' pages, and nothing but the check of links keeps the two in step.

## The internals for 0.7.0
The internals had grown to 47,000 words on 26 pages, because every case that the manual had no room for went there. They had three readers by then: an operator who looks up an exit code, an auditor who writes a verifier, and an engineer who wants to know what must not break. The last was served worst. The page on devices gave each pause and threshold, and had no sentence on why a probe takes more than one read.

| option | verdict |
| --- | --- |
| Shorten every page by half. | The sentences were already too short to follow, and a table of fields can't be halved. |
| Delete all but the invariants. | The formats, the fields and the cures for failed runs stand nowhere else, and the manual links to them. |
| Split by reader, and cut what the code says. | Chosen. |

The internals now have about 17,500 words. Each page gives invariants with their reasons, and names the module whose first comment has the rest. About 20,500 words went to twelve pages of `docs/reference`, of which the formats are 5,700. So only a fifth of the text was cut. That was mostly thresholds that are named constants in the code, steps that only narrated it, and the behaviour of versions before 0.7.0. The old pages are in commit 9187eef8.

A script looked up every path and function of the old pages in the code, and found all of them. Two facts were wrong all the same. The formats gave the frame `F` to record formats 5 and 6 alone, although format 7 uses it too. The rule for the number of loops left out that a cell with floating addresses counts twice.

One measurement stood only on those pages. For each million writes in a cell, `draft-rules` took about 3 s on that cell's nodes, and `diff` 4 to 10 s on the administrator's computer.
