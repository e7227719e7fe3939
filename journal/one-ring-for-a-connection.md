# One ring for a connection

## The problem
A model that reviewed 0.6.0 counted where a request sits on the node where it arrives. It entered the session's `Ring`, its `Deliveries` and its `Replies`, the shard's `Admission`, and the cell's `Pipeline`.
Each list had its own idea of when the request had ended. A reply crossed from the cell to the shard as an event with a `Ticket`, and its verdict crossed back. A connection was found by a linear search in its cell.
[Bug 2020](bugs/2020-move-discards-writes.md) was a disagreement across that border. And only a quiet session could move to another node, since its open requests were in four places, two of them in another crate.

## The design
- A `Session` has one `FrameRing`, with one entry for each frame. The entry has the frame, its times, its tries and a state: `WaitingPoll`, `ReleasedPoll`, `LostPoll`, `WaitingWrite`, `ProposedWrite`, `WriteInDoubt`, `Answered`, `Sent` or `Settled`.
- Only `FrameRing::set` changes the variant, and it asserts the step. No step leads back to an open state, so a request can't end twice. The reply replaces the request's bytes in the entry.
- The ring counts the entries in each state and knows the first. So "the next poll to release" and "the oldest answer without a verdict" need no lists.
- The rules are functions over that ring: `pairing` for ids, `order` for releases, `deliveries` for verdicts.
- The engine has the table `Sessions`, by slot. The shard keeps an `Endpoint` with the socket, and lends that for a read or a send.
- `snapshot.rs` has the encoding, in types of its own. The planned handover uses it, and leaves out what only the old node can finish.

## The options
| question | chosen | rejected, and why |
| --- | --- | --- |
| What has an entry? | Each frame. A first try also has what is known of all the tries. | Each request. Every try is logged and ends by itself, so the tries would have needed a second list. |
| Where is the table? | In the engine, and each cell lists its own sessions. | In each cell. A send, a probe and a piece of news would each look the cell up, and a session would vanish with its cell while its socket was open. |
| What of a closed connection with open requests? | It moves to a small map until they have ended, which frees its slot. | Keeping the slot. The shard's table would have needed entries without sockets. |
| When is a write's record encoded? | At its release. The entry keeps the device, the meaning and the epoch of its arrival, since a reload can change them meanwhile. | At its arrival, as before. The entry would hold a handle to the cell's memory, and be no plain value. |
| How does the relay end a write? | It queues the end, and the ingress puts it in the entry in the same call or the same sweep. | By a direct call. The relay would borrow the table while a release borrows a session. |
| How are a state's entries found? | A count and the first place for each state. | A list of numbers for each state, which is the old shape under new names. |
| What about one slow request at the front? | The ring drops settled entries from its middle when it is full, and then finds a number by binary search. | A plain array by number. A poll of a dead unit would keep every later frame for two timeouts. |

## What changed in the rules
Nothing was meant to, but the new shape made these small differences.
- Replies that leave in one send go in the order of their requests, and not of their ends.
- Each answer is judged by itself. One that is overdue no longer waits for the verdict on an earlier one.
- A cell that is full or ending refuses a poll as it is read, and not just afterwards.
- A handover carries the replies to the last writes, so a resend on the new node gets its reply again. It also carries that the station may be a reply behind.

## What went wrong
- The admission first learnt of a write's time after the sends. A connection that carries one command is closed by its send, so the sample was lost, and a flood of such connections never counted as an overload. The simulator's test of that flood failed.
- The expected failure for [bug 501](bugs/501-a-write-and-a-poll-cost-each-other.md) searched 64 seeds for a lost poll, and found none any more. Two staged tests still show the bug, so it was deleted.
- I expected the merge to remove lines. It removed the border, but most of the code was the rules, and those all stayed.

## What it costs
**Both aims for size were missed.** The aim was 1,500 fewer lines, and half the lines run.

| | before | after |
| --- | --- | --- |
| Lines of the station's end that a lone poll runs | 1,310 | 1,274 |
| The same for a write | 1,386 | 1,441 |
| Lines of `station` with `backlog`, tests aside | | about 1,600 more |
| Lines of the cell's ingress and of the shard's stations | | about 800 fewer |

The lines run are from `tools/count_lines.py`, over `station`, the shard's stations, the admission, and the cell's ingress without its relay. They were counted before the rule for overload changed.
The encoding of open requests is new, and takes about 470 lines. The states with their data take 280, and the ring 200. The rest of the steady path is its rules, about 280 lines for framing, dating and pairing alone.
A poll changes its state three times, and the count takes each small accessor for three lines. A short lane for polls with counted ids would skip much of that, but the design allows only one path.

An entry has grown from about 56 bytes to about 250, and an idle connection keeps 17 of them. No time was measured for this change by itself.

In 1,500 seeds of each of five modes, the simulator excused 93,630 things before and 92,451 after, and no mode's total moved by 4%. A seed takes another course after any change, so that is no paired comparison.
