# How long a poll waits for a write

## Problem
A connection's requests take effect in order, so a poll waits until the write before it is committed: another leader might yet
forward it. With both followers' disks stalled nothing commits, though the leader keeps its peers. The third black-box check found that
81-89% of its stations' polls then went unanswered, which P5 doesn't allow.

## Options
- The leader steps down when nothing commits, and polls as a node without a leader. That opens a second connection, which some devices refuse.
- The poll waits at most one deadline. After that no node can forward the write, committed or not.

## Choice, and what we got wrong
The second. Our first version lifted the wait for every poll, and passed the 2,000 seeds of the test suite. Seed 114025, one in a million, showed
that the same wait also guards against a *later* write. A poll was offered again to a leader that was then cut off, the write after it went
out from another leader, and the poll was served a deadline later and showed its effect. Such a poll now waits for the commit, as before.

## Polls that a write gives up without a quorum
A write gives up its connection's earlier polls of its registers once it has waited 27 ms for them. Without a quorum those polls wait for still earlier
writes, so the last node lost 3 to 15% of its polls in the black-box check. We had guessed that it lost those that it had relayed, but it sends them again.
The losses came while it still led with both peers gone, and in the last deadline before the quorum returned.

No poll that came while the node had no quorum is now given up, and three runs of the check lost none. We rejected the wider rule that a write never gives up a poll
that waits for another write, since it would cost writes at a slow controller on a normal day.

That rule needs the node to notice that it has no quorum, and two slow disks cost over half of the polls before it did. So a write now passes a poll without giving it up,
and the poll is lost only if the write may have run. That still lost a poll each time that the disks came back, so slow commits now extend a write's wait for its polls. See [bug 81](bugs/081-polls-lost-without-a-quorum.md).
