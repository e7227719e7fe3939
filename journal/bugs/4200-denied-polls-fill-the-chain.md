# 4200: Hosts without rights filled the chain with notes on their denied polls

## Found by
The model that fixed [bug 4036](4036-stranger-fills-chain-by-resets.md), as it listed the records that a station can cause.

## How it showed
16 unlisted hosts polled 50 controllers through each node, and added 2,400 notes at once. They can do so every 10 s.

## Cause
Those notes had a throttle of their own, of 17 for each port in 10 s. No bound held for a cell or a disk.

## Fix
They are charged to the budget for forbidden writes. They may only use the first half of what it has saved up, or a screen that is denied all day would leave a hall's cell nothing for an attempt to write.

The notes on readers in a cell that only reports stay free. Any host may write there, and `draft-rules` needs them all.

## Test
`strangers_fill_chain_by_polls`, and `notes_leave_room_for_writes`.

## Cost
After its first 50 or so, a cell of a hall gets such a note from each node about twice a minute. The node's own log still names each host.
