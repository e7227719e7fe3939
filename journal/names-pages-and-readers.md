# Past names, pages and the room that readers get

## A station's name
Lines took `station_name` from today's plant file, so an address that changed hands moved its old writes to the new owner.

| option | cost |
| --- | --- |
| Replay the `rules_changed` notes | The notes are prose, each node applies its own file from its own moment, and an export or a released segment lacks the earlier ones. |
| Put the name in the write's record | One byte plus the name in the log and between nodes. History stores it once for each flow in a block. |

We chose the record (kind 12). A host in several stations gets all their names, narrowest first, since any of them may have allowed the write.

A search by name counts every record without a name in a note. The first attempt counted only those from the station's present
hosts, which again hid the writes from its former ones.

Controllers have no identity but their name, so history doesn't follow a rename. A search counts the writes to names that the plant
file has lost. Two controllers that swap names can't be noticed that way.

## Pages of a plant
"Show more" asked again for twice the rows, which on a live plant were other rows. Pinning the end time was the first idea, and it
leaves gaps: a chain is only roughly in order of time, so the write just below a page's edge can be younger than the one above it.
A cursor now holds an index for each cell. At 380 cells it has about 6 KB, so the console posts its queries.

The counts in a page's notes cover each cell's newest matches, and can't be summed over pages. The console asks once more for the
notes of the whole search, but only when a page has such a count, since that reads the whole range.

## Readers
The newest lines of several cells are gathered in memory, so `last` is bounded there. The other large holdings were each cell's
slice, which is about 0.6 MB for a busy cell, and batches of 16,384 rendered lines. Slices now share a bound in bytes, and a node
renders 128 lines at a time. Feeds have their own bound and places, and witnesses their own places.

A node hangs up on a reader after a minute without progress. The command resumes from its position, on the same node if need be, so
`qgate log | less` survives any number of pauses.
