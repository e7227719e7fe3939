# 1270: a new node copied a chain, but not the revisions that it names

## Found by
A model that had written none of the code, on real nodes.

## How it showed
One node got an empty disk and caught up. Its report on a lot then began at the last revision, and said that the lot had no write, where it had three.
A cell that moved to three new nodes, in a plant without an archive, left its earlier revisions behind. Their tags and rules would have gone with the old machines.

## Cause
A node fetched only the newest revision, and one that a chain went by at that moment. Each record is read with the tags of its own revision.

## Fix
A revision lists all that it follows, so a node knows whether it lacks any. While it does, it copies them from its peers, beside the fetching of new ones. A peer's first greeting starts a round, so that a quick move doesn't pass between two.

This replaces a special case. A node that had refused a revision, and then ran a later one, used to keep the first from a list of eight in its memory.

## Tests
Both are in `tests/node/earlier_revisions.rs`.

## Cost
A node that lacks a revision which no peer has, such as one that was tried in another hall, goes on asking. The pauses double up to ten minutes.

Nodes now keep both of two rivals. A second reader saw that a node which catches up takes the first of each number, so it could go on refusing a later revision whose signer only the other rival admits. That wasn't tried.

## Attempts
- Asking every node of the plant would find those too, but 1,140 nodes would then make 1.3 million connections for one revision that nobody ran. Not built.
- Sending revisions over the chain's own links would make the copy a part of catching up, and so of a move. It takes a new message between peers, for files of up to 32 MiB. Not built, so `qgate move` doesn't wait for the copy.
