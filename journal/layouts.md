# What a write's name means

## Problem
A write's record has its controller's name, and neither its device nor its deadline. A new leader needs both for the holds
of the writes that it inherits, and took them from its own plant file. Nodes reload and restart in turn, so that file can
give the name to another device, or give it a shorter deadline.

## Options
| option | why not, or why |
| --- | --- |
| Put the device and the deadline in every write | Bytes and a new column for each write, for facts that change a few times a year. |
| Have the appender tell its peers | A node that has restarted since can't ask a leader that is paused. |
| Assume the worst after a restart | Every controller would be held for 10 s. |
| Log the whole list | A cell may have 1,000 controllers, and every segment's summary would carry them. |
| Log a digest of the list, and its longest deadline (kept) | 21 bytes, and only when the list changes. |

## The rule
Before a leader queues a write, it appends a `layout` record unless the chain's newest has its own digest. The summary
keeps the newest layout, and any that an open write came under.

A successor with the same digest knows the write's device and deadline. Any other holds every controller, for the
layout's longest deadline. It still has the likeliest device answer a read first, since a read of the wrong unit on
the others might never be answered.

Requests between nodes don't rely on this. They carry a hash of the device's address.
