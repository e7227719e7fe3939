# The search for a node that a controller serves

## Problem
A follower's trial only connects. It passes at a controller that turns every leader away, so the lead went round for ever (bug 1504). The first cure slowed the search where one node would have been served.

| rule | moves in 30 s if nobody is served | time to find the third node |
| --- | --- | --- |
| Any passed trial clears a failure, as in 0.5.0 | 14 to 30 | 6 s |
| A misled leader trusts no trial for 20 s | up to 3 | 46 s |
| **Each node leads once, and a node that has failed lets an untried one go first** | 3 | 6 s |

The 20 s were never the point. The lead went back to the first node because its trial passed as soon as the third's.

## What failed
- Making every node that had failed in the last 10 s pass two trials cost a second at each of a series of short cuts, and failed `lead_returns_to_a_node_whose_way_to_a_controller_has_healed`. It now waits only while another follower has no failure.
- With the pause we had also removed the way out for a leader whose own path is cut after a search. Another model showed 38 s without service. Such a leader now hands over to any follower whose trial passes, which took 5 s.
- A trial that sends a read would be real evidence. Without ids its reply could reach the leader, so we didn't build it.
