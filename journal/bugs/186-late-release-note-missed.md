# A search of a released time may lack its note

## Found by
A model that was asked to break the first fixes.

## How it showed
A cell was released on one node while the other two were down. Those returned first and forwarded a write, and the release was logged after that. A search of the released time had no note. Nor had one after a release that missed two nodes, once those had logged 8,192 more records.

## Cause
`search/holes.rs` looks for the note only until a later write has been forwarded, and only in the last two runs before the search.

## Fix
The chain's summary now holds the periods that its notes on releases speak of, and is stored with every segment and tail. A search compares its time with those, wherever the notes lie.
A note without an end speaks of the hour until the next is due. The summary also says when a release last ended, which [bug 40](040-new-disk-forgets-release.md) needs.

## Test
`tests/audit/releases.rs`. `late_release_note_missed` in `tools/faults/cases` shows the fault on commit 373e9f8, and passes now.

## Cost
A summary holds up to 64 periods, and then joins the closest, which adds notes and loses none. A search of an archive by time skims its last segment.
Notes from before a chain's first record of format 4 are still found only near the search. A new chain's genesis counts as such a record.

## Attempts
Skimming the rest of the chain was considered and not tried. Each search of an old hour would read all that was logged since.
Dating the note back would let a block's scope find it, but not tell a search after the note that the release goes on.
