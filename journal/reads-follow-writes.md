# A station's reads go the way of its writes

## The problem
A relay keeps a selection for each client. A station selected a record over the connection for writes, and read another client's over the one for polls ([bug 4041](bugs/4041-polls-get-wrong-values.md)). The line had asked "can this poll feed a watchdog?", where the question was "is this the same client?".

## Options
Only the last was built.

| option | verdict |
| --- | --- |
| Only the first poll after a write follows it | A record of two blocks, or a screen that refreshes it, is wrong from the second read on. |
| Further connections come from the source address too | It cures a selection by address and not one by connection, and a watchdog that goes by the address would be fed by them. |
| A whole host's polls always follow | Needless without a source address, where all connections have one address. A server that polls on a connection of its own would lose its second connection. |
| **A connection's polls follow for good, and its host's where the addresses differ** | Chosen. |

## One case can't be had both ways
A device has `commanded_by`, and a screen that isn't listed writes and then polls, while the commander pauses for 4 s. If the device has a selection, those polls must stay with the writes. If it has a watchdog on that connection, they must leave, or the gate has to end the connection and stop the drive. The bytes are the same.
The plant file has declared the watchdog, so there the polls follow for one to two seconds after each write.

## What it costs
- With `max_connections`, a station that both writes and polls no longer has its polls moved, so another station's write can wait behind them. The deadline that `doctor --write` gives covers that. With the default one, writes are dropped ([bug 4384](bugs/4384-polls-of-a-writing-host-cost-its-writes.md)).
- For a second or two a new leader keeps all polls with the writes, also under `max_connections`, since it doesn't yet know who has written.
- A new leader doesn't know of a host whose connection for writing has closed.
- Without `watchdog_ms`, a host that has written can feed a watchdog that goes by the address by its polls, as it always could by its writes.
