# A connection's order is kept where it arrives

The rules hold, but the lists that kept them are now [one ring](one-ring-for-a-connection.md).

## The problem

A station may write a command and then read a status, so a connection's requests must take effect in order.
In 0.2.0 the leader kept that order. Each relayed poll named its neighbouring write, and the controller's queue held barriers between them.
That took about 400 lines, put every poll through the replica, and needed a second estimate of each device's speed.

## The choice

The node where a connection arrives releases a request only when it can't pass an earlier one. The leader knows a poll's host
and connection only for taking turns and for sharing polls.

The price is a round trip. A poll behind its own connection's write now leaves its node after that write's answer, where it used to
wait in the leader's queue. Stations that send one request at a time never notice.

## What failed on the way

- **Seed 1757.** After a change of route, an open poll is released again under the same number. Its first copy was still in flight at
  the controller, and the two were taken for one shared request. Each queued poll now gets a number of its own.
- **`polls_go_on_without_a_quorum`.** A write gave up its connection's earlier polls even when it had no leader to go to, so
  a cell without a quorum lost polls for writes that were never sent. A write now gives up polls only if it can be forwarded.
- **A dropped write kept polls waiting.** A leader that drops a write may not say so until the record commits, since another leader could
  yet forward it. The leader now sends `Withdrawn` at once, and the station's node counts how many leaders still hold the write.

## Why it isn't in the session

When a connection got [one owner](one-id.md), the plan was to move this order into its ring. We worked that through on paper, and didn't build it.

- Whether a write may pass a poll depends on the route, on whether the node had a quorum when the poll came, and on how late commits are. Whether a poll may go depends on whether the write ahead ran, which a reply doesn't say. All of that would cross the engine's boundary.
- The engine must keep each connection's open polls anyway, to send them again on a new route and to time them out. That is over half of `order.rs`.
- A write that waits in a session must still be logged if its connection closes or its node stops. In the engine that follows by itself.

We estimated a hundred lines more, and two tables of connections as before. So the session decides which replies a station gets, and the engine decides when its requests take effect. The order no longer has a rule of its own about ids.
