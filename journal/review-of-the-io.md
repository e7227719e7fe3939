# A review of the code that the simulator does not run

The simulator runs the engine and the line, but none of the system calls under them. A model that had
written none of that code read what had changed in it since 36dc325, and wrote this entry. It covered `store`,
`history`, `senders`, `device-io`, `node` and `fence`.

It found no way for a write to leave late, to be logged as dropped though it was sent, or to be lost in a crash.
It found four smaller faults. Each has a test that failed before its fix.

## Faults

### One flipped bit in the tail cut off sealed blocks

The `tail` file is now appended to, so most of it is superseded. Reading stops at the first bad frame, so
damage in a superseded part sent the history back to an older checkpoint. The next append then cut the segment
at that point, and kept no copy of the sound blocks behind it. The node did report the damage and could fetch
the blocks again. But in 36dc325 a damaged tail cost less than one block.

The rule now is that a damaged tail gives way to the segments whenever they reach further. That reuses the
rebuild for a tail that can't be read at all.

The other option was to skip the damage, and read on from the next synced frame. That would also save the short
blocks, but not when the damage is in the last checkpoint, so it would need the rebuild as well. It was not built.

Test: `damage_to_the_tail_costs_no_whole_block`.

### A station lost its last replies when the node closed the connection

A `Stream` sends nothing once it is dropped, which is right for a controller. A station's connection uses the same
type. On a busy node, a planned stop ended the loop in the very turn that had handed the last replies to a sending
thread. Those writes had been carried out, and their stations got no answer. A reload, a move and a full port
closed connections in the same way.

A station's connection now makes its pending send when it is dropped.

Test: `a_reply_that_waits_for_a_sending_thread_leaves_before_the_connection_closes`.

### The log understated how long a write had waited

The line asked for a request's true time of sending before it read the socket, and didn't wait for a sending thread
that held the lock. On loopback the answer can come before that thread has returned from `send`. The write then
kept the time at which it was handed over, so its logged wait left out its time in the thread's queue. The fence
still held the deadline.

The line now asks again after each read. The test failed in 4 of 4 runs before, and in 0 of 10 after.

Test: `the_wait_for_a_thread_counts_towards_the_time_of_sending`.

### A broken connection waited for replies that could never leave

When a sending thread met a reset, its bytes still counted as unsent. So the connection of a station that had hung
up was not finished, and was left for the check on stations that are out of reach. `Stream::flush` now counts only
the bytes that the kernel may yet accept.

Test: `a_broken_connection_has_nothing_left_to_wait_for`.

Three of the four came from the sending threads, which no test had run under a line or a station's connection.
`device-io/tests/line/senders.rs` now also checks a thread that is late, and a line that closes under a waiting send.

## What held

| check | result |
| --- | --- |
| The store's 40 tests as a user who isn't root, on overlayfs, on XFS, and on ext4 with 4,096-byte sectors | All passed. |
| The same on tmpfs, which has no direct writes | One test failed through its own fault. See below. |
| The 52 tests in `qgate/tests/{node,field,storage}` that need no root, as a user who isn't root | All passed. |
| The line's 68 earlier tests as root, with a sending thread turned on for every fenced socket | All passed. |
| The `unsafe` code in `device-io`, `node` and the boot memo, by reading | It is sound. The node had a second copy of the call for `TCP_INFO`, and now has no `unsafe` code. |
| The memo's ring of notes, which has no lock, by reading | A reader that sees any word of a newer note also sees the count that makes it discard that slot. |

On tmpfs, `a_cell_that_left_the_plant_outlasts_the_reuse_of_files` waited in vain for the first log file to be reused.
Until the sealer has made spare files, that file just grows, and a fast disk can take the test's whole load before
then. The test now waits for the spares first, and passed 3 of 3 runs on tmpfs.

## Tests that had been replaced

| test | judgement |
| --- | --- |
| `records_whose_flush_may_have_failed_are_written_again` | It was weaker, since one rewritten byte passed. It now demands as many as were unsynced. |
| `cells_share_the_log_while_a_reader_raises_no_false_alarm` | It had lost the check that each cell is told of its sealing. That check is back. |
| `a_failed_flush_erases_the_memo_and_stops_the_node` | It is as strict, now that there is one writer. |
| The test of `last_sealed` | It went with its feature. |
| `a_search_without_matches_flushes_as_it_goes` | It is weaker for `--last`: it demands a flush for each step, not for each block. That affects only how soon a search notices that its reader has gone. |
| The console's choice of a copy | It is stricter about the order, but no longer sees a search succeed. Only the browser test now does. |
| `nothing_else_is_served_in_the_clear_or_without_a_key` | It is as strict about access, since the 500 comes only after the token is accepted. |

## Not confirmed, or not checked

- **Linux 6.1 was not run.** By reading, nothing needs a later kernel. `TCP_RTO_MIN_US` may be refused, and the line allows for that.
- **No machine's power was cut.** That rests on the store's own crash tests.
- **The reserve of open files is three for each controller.** It leaves out a floating address's listener and the further
  connections of `max_connections`. Under a limit far below the packaged 524,288, stations could then take the files that the log needs.
- **A probe takes any refused connection for the peer's own answer.** A firewall between two nodes that rejects the probe
  would give the same error, and could end a hold early.
- **A change to the station rules counts as noted once the engine has the note**, which is before it is committed. If all three
  nodes crashed in between, the chain would lack it.

## Duplicates

Of the 30 largest matches that a search for duplicated code listed, none outside `cell` and `device` shared any logic. They were lists of
fields, enums, and the set-up of tests. The one true duplicate, the call for `TCP_INFO`, was found by reading.
