# Letting `doctor` and `import` edit the plant file

## The problem

A model commissioned a hall by the manual. `doctor` advised a deadline for eight of its nine controllers, in sentences that a plant would have retyped for 1,520.
`import --onto` turned one default into 1,520 lines, and removed every comment. And with the deadline that `doctor` had advised, one dead unit behind mbusd blinded a screen to the other three, which took three more settings to cure.

## Editing

Both commands work out the plant that they want, and one function makes the files say that. It compares meanings and not texts, so `3_000` stays as it is, a default stays a default, and a second run finds nothing to do.
It then reads the changed files as any node would, and saves nothing unless they are sound.

| option | verdict |
| --- | --- |
| Write the plant out again | That was the complaint. |
| Splice text at the parser's spans | Exact to the byte, but sections in braces, lists of them and trailing comments would each need code of ours. |
| **`toml_edit`** | Chosen. It drops carriage returns, so the file's encoding, byte order mark and line ends are put back around it. A file with mixed line ends gets those of its first line. |

The reader turns a byte that isn't UTF-8 into U+FFFD, which does no harm until the text is written back. So the editor reads such a file as Windows-1252, which loses nothing.

Appending showed that a new controller had never inherited the file's defaults, since those were spelled out for the old ones and then dropped. Now it does, and a row that gives the built-in value in place of the file's gets a line of its own.
A row for a controller that exists still changes it, in place, and the command names each such change. Refusing that would have made "only appends" literally true, and left no way to bring a corrected list in.

## Which advice is written

| source | what is written |
| --- | --- |
| `doctor`'s own reads, where it reaches the device | `deadline_ms` and `max_connections` |
| Reads through the gate | `deadline_ms`. They include the queue, so `doctor` used to pass every such controller until it had lost writes. Now the quickest counts, unless the leader's longest answer was shorter. |
| The leader's diagnosis | Each clause that says `set key = value` with no "if" or "or", unless the link loses packets or the leader runs another file. |

The first version went by the shorter of the leader's last two answers. A station's request comes at any point of a scan, so of 32 controllers with a scan of 60 ms, one got half the deadline and one got none. Only reads that follow each other take a whole scan. With those, all 32 got the same deadline, and two more runs changed nothing.
With a scan of 15 ms and three screens on a busy machine, two runs changed nothing and a third gave 2 of 32 a deadline of 150 ms. So a controller near the limit can still cross it from one run to the next.

Reading the diagnosis as text is the weak part. A typed cure for each trouble would be better, and was left out because that file was being rebuilt.

A second run must change nothing, although no two measurements agree. The old rule warned from a quarter of the deadline, and advised four times the read and 50 ms, so a read of 200 ms that next took 213 was warned of again.
Now a deadline is advised when two requests take four fifths of it, which leaves over half as much again before the next advice. A time is never lowered, and the slowest of five reads is left out, since it may have met a stall.

## A dead unit

A write that finds a gateway busy with a dead unit waits for as long as the gateway does. That is about 2 s for mbusd, and nothing shows it while all units are alive.

| option | verdict |
| --- | --- |
| Let `gateway = true` raise both times | A guess, and it would weaken the deadline unasked. |
| Wait until a unit dies, and advise then | It is kept, but by then the plant has lost requests. |
| **Read unit 247 once, and time its exception 11** | Chosen, for a declared gateway that no write has yet reached through the gate. Later it would cost writes. |

The advice is twice that wait for `timeout_ms`, and a quarter more than it for `deadline_ms`. The usual doubling would have given mbusd a deadline of over 4 s, which outlasts pymodbus's 3.
A gateway that passes RTU frames gives no exception, so there the wait is the node's own `timeout_ms`.

With a real mbusd and four units, `doctor --write` chose 4,150 and 2,600 ms, and changed nothing the second time. With one unit then dead, all 29 writes ran, the slowest in 1.6 s against 1.3 s by cable.
The screen still read a live unit only 5 times against 14, since its polls of the unit that the line skips got silence. No setting of these two cures that.

**The cost:** before a cut-over, each run of `doctor` holds that serial line once for the gateway's wait, beside the running stations. Two polls of dead units in a row can still cost a write.
