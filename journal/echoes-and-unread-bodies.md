# Echoes and unread bodies

The check for an echo was replaced in 0.7.0 by [a line that never guesses](a-line-never-guesses.md).

Two checks guard a line against devices that nobody here has met, and each had cost sound devices something that 0.5.0 gave them (bugs 1500 and 1349).

## When a copy is a confirmation
A unit that only takes writes confirms with the very bytes that an adapter would echo. The line sends a read behind the first copy, and must decide how long to wait for that read's echo.
A sound unit and a slow one behind a gateway that keeps the read look alike until the slow one answers. So no wait is both short and sure.

| the wait | result |
| --- | --- |
| 500 ms, or 20 ms if a write is queued | A queued write let the echo confirm. A lone `run_once` write got no answer, and its next three repeats were held back: 1 of 4 doses ran. A device that hangs up on reads lost 4 of 10 confirmations. |
| All of `timeout_ms`, or until a later answer | No echo confirmed a write in the line's model, even with a unit that took nine tenths of the timeout. But every leader's first lone write then waited a second, on every sound line. |
| By how soon the copy came | An echo takes one frame's time and an answer two, but the baud rate and the network blur that. Not built. |
| **270 ms, or until a later answer** | Chosen. 4 of 4 doses ran, and 10 of 10 writes were confirmed. A later answer is proof, since a gateway keeps the order of its requests. |

We gave up the sure wait because its harm comes with each change of leader, while the false confirmation needs a dead line, an echo, a gateway that queues and a slow unit all at once.

## After a function that the device may not know

| option | result |
| --- | --- |
| Undo the check | A server that leaves a body unread then runs a write that nobody sent. |
| Probe only behind three to five bytes | All other refusals cost a connection, and broadcasts weren't covered. |
| Learn the server's framing from a malformed read of our own | Old controllers can crash on those. Not built. |
| **Walk the body and the probe as such a server would, and probe if no command can come of it** | Chosen. Of bodies of 0 to 39 zeros, 35 keep their connection, where 4 did. |

The probe's transaction id is chosen so that neither byte is a function. Its length is always 6, which is what the five other bodies run into.
