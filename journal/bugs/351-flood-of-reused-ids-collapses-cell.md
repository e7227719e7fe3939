# 351: A flood that reuses its ids collapses a cell after one false alarm

## Found by
A model, as it ran the finders' scripts again.

## How it showed
One host flooded two nodes with frames that reused 25 ids. The cell fell to about 1% of the rate of 0.3.0, with endless elections.

## Cause
After a loss, the leader decoded every listed write with a frame's id and host, and after a race every record since the winner. That made it slower, which caused more false alarms.

## Fix
Listed writes are found by digests of their sender, controller and bytes, and a frame is compared with only the newest 8 that are alike. The records since a race are read once, into an index. A repeat that is long past its deadline costs one look-up.

## Test
`the_work_for_a_frame_does_not_grow_with_the_lost_writes_under_its_id` counts decoded records. It had 598 for 200 lost writes and 5,998 for 2,000 before the fix, and now has the same for both.
The finder's flood was run for 28 s on a busy machine, with two short pauses to start it. Before the fix, another host got almost no write through, in about 150 terms. After it, that host got over nine in ten, in 19 terms, much as with two flooding hosts. Version 0.3.0 needed 3 terms, and forwarded nearly three times as much.
A later run on a machine with more work than cores forwarded 506,000 writes in 28 s, against 693,000 with two flooding hosts. Its slowest 2 s had 3,700, and no function had over 7% of the profile.
`feed_skips_what_peers_hold.py` now logs its 1.1 million writes and passes. Our copy adds the empty file `qgate-archive`, without which nothing is released.

## Cost
If a host had over 8 identical writes with one id under way to one controller, resends of the older ones can run again.

## Attempts
The first version expanded the writes of all controllers before it chose one, which still filled the profile. The second still collapsed, because it compared every late write of the backlog.
