# A second record format that released nodes can live beside

## Problem
Writes, late marks, addresses and members needed new records, while nodes are upgraded one at a time. A released node copies blocks and a
summary from an upgraded one, and takes anything that it can't parse for damage.

## Options
| option | why not, or why |
| --- | --- |
| New columns, and a new version for every block | An upgraded node would have to repack its blocks for a released peer, with an encoder kept for that alone. |
| New fields at the end of the summary, with no version | postcard ignores trailing bytes, so it would work, and an old reader would silently lose the members. |
| Each unit states the lowest version that holds it (kept) | It needs no negotiation, and the version is a function of the chain, so all nodes' files stay alike. |

The columns needed no change. The three new kinds are rare and are stored whole. A new write starts a flow like an old one, since the fields
that differ between the formats are part of the flow's key.

The list of drop reasons also travels in each node's report, where the released `status` demands exactly seven. A trial upgrade showed every
upgraded node as unreachable to it. The same rule fixed that: the list is only as long as its counts need.

That trial upgraded three nodes one at a time under load, wiped released nodes that then copied from upgraded ones, and took one node back to the
release on an empty folder. All 36 copies were intact, and the chain changed format once, when the last node came back.

The node's own files are the exception. The tail has a version of its own (see disk-path.md), and as for the log's checkpoint, it always has version 2. A released node that met a new record in its own folder would cut its
history back to before it. Refusing the folder is safer, and going back then costs one recovery from an empty folder.
