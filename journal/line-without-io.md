# The line without I/O

## Problem
The line to a controller is where the deadline and the order are hardest to keep, and the simulator
ran a 227-line stand-in for it. The real one called `mio` and `ioctl` from seven files.

## Options
- **Commands and events**, as the engine has. The line needs answers on the spot, such as how many
  bytes are unacknowledged just before a reset. As events, each would split one decision over two
  turns, with a new state in between. This was not built.
- **A trait for the kernel**, with one method for each system call. The line stays straight code. An
  implementation may still defer a send, because the fence is set first and the time of sending is
  asked for afterwards. The simulator does that to put a pause there, and the node does it to send
  from other threads.

The trait won. The shell is about 350 lines and decides nothing. `doctor` now reads through the same
line, which replaced its own parser: that one failed on devices that the gate serves.

## What it found
The first simulated run failed with "record 8 waited 41 ms, not 2 ms". The line stamped a write
before the system call, so a pause in between made the log understate the wait. The released code had
this too, and the stand-in had hidden it by stamping afterwards. Requests are now dated after the call.

With that fixed, the suite's 2,000 seeds passed. In 30,000, four failed, all outside the line.

| planted bug | caught by |
| --- | --- |
| The fence is left open for a write | 82 of 2,000 seeds, and one script |
| An unacknowledged write is called dropped | 138 seeds, and four scripts |
| Writes don't wait for the probe | two scripts |
| One station's requests go on several connections at once | the queue's own tests, and **no seed** |

The last escapes the simulator because its wire keeps order across connections, and its controller
acts on arrival. The plant's scan-bound controllers have no such order.

## What went wrong
- A port stays taken for a moment after `close` if another thread has just forked. The dialer gave up
  the old port at the first `EADDRINUSE`, and a device with one slot then refused it for ever. The
  test of a lost reset caught that. An old port is now given up only when pings from other ports are
  answered twice while it isn't.
- The crate grew from 2,030 lines to 3,680 with its shell. Most of that is new behaviour: further
  connections, pings, proofs by handshake, and the sizing of replies.
