# 459: a node that returns from a cut has a new command dropped as a retry

## Found by
A model that was asked to break the latest fixes, on real nodes. The fix of bug 451 had caused it.

## How it showed
A station with id 0 had ON confirmed, and its node was cut off before the station had acknowledged that. The station sent OFF, ON and OFF through another node. When the first node returned, ON was dropped as `duplicate`.

## Cause
The node took its answer back during the cut, and the leader heard of that only afterwards. Only a write that comes after such a listing counted as the station's next command.

## Fix
A node that has been without a quorum since the write came only overrules its report, which matters where the peers have listed the write themselves. Otherwise the leader looks in its log for a later command under that id.

## Test
The case `returning_node_stops_new_command` shows the fault without the fix, and passes with it. So does the finder's script.

## Cost
If a cut loses an answer but lets the node's later report of it through, the retry runs again, as in release 0.3.0.

## Attempts
The first half alone failed under a long deadline, where the reset comes before the peers are taken for lost. The second alone would miss the commands that a long cut has let go into sealed history.
