# 232: A planned stop of a floating address's holder runs a write twice

## Found by
A model that had written none of the product, in a random campaign on commit 373e9f8.

## How it showed
The device was working on a write of 200 ms when its node got SIGTERM. The station's connection was reset 54 ms later. It sent the frame again, and
the write ran twice. A kill in place of the stop did no such harm.

## Cause
A leaving node gave up its address one deadline after the signal, even if it still owed an answer. The move reset the connection. Since that node was
alive, nobody looked out for a resend.

## Fix
It gives the address up only once it has no connection left there, or nothing left to answer. If its 3 s run out first, it is lost like any other
node, and the resend is recognised.

## Test
The case `planned_stop_runs_write_twice` failed without the fix, and passes with it. The finder's script passes.

## Cost
During a planned stop, a controller's floating address takes no new connection until that controller has answered the requests under way.

## Attempts
Waiting until the whole cell is idle would let one dead controller hold up the addresses of all the others.
