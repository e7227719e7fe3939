# 2262: after a power cut, one wrong clock dated the first writes

## Found by
A model that had written none of the code, on real nodes.

## How it showed
Two nodes returned and waited for the third. One had a wrong clock. When the third came, the writes of up to a second were logged with that clock's time, 7 s or a day off, and a search of their true time lacked them. At 20 writes a second, four runs misdated 15, 15, 1 and 2.

## Cause
The longer a peer had been away, the less often a node asked for its clock, up to once a second. The quorum formed within that second.

## Fix
A node whose time no other clock has borne out tries every 10 ms, for as long as the peer's machine refuses the connection. Other failures back off as before, since each may cost the peer a handshake. Four runs then misdated 0, 0, 1 and 0.

## What is left
A write that arrives before the third node, and is still within its deadline when the quorum forms, keeps the time of its arrival. So do the writes of two nodes that disagree, which must still serve. `state` doubts that stretch (bug 2081), and a search of it has a note (bug 2264). The first staging showed only such a write, and so still failed after the fix.

## Test
The fault case `write_is_dated_before_the_third_clock_is_heard`.
