# 4010: Writes that a node's TCP had acknowledged were neither logged nor counted

## Found by
Three models that tested 0.7.0 on real processes: one read the design, one overloaded a hall, and one ran a campaign of faults.

## How it showed
- A holder of floating addresses that was paused for 300 ms lost about a hundred writes in its sockets.
- Connections that waited to be accepted lost all theirs. The chain knew 12 to 20 of 120.
- Every planned stop lost the writes that came to the node's own address. One campaign had 13,600 of those, 8,100 at starting nodes and 4,600 at former holders.

None of them ran.

## Cause
A station's input could end in many ways, and each caller had to remember to count. The reports named five. Reading for all that drops a socket or its bytes found these too:

- `Session::drain` stopped after 512 KB, and read nothing from an input that had ended.
- A connection was dropped unread if its handshake had taken too long, or its snapshot was unsound.
- A UDP or TLS connection whose transport a revision had removed threw its next read away. So did one whose certificate had lapsed.
- UDP's waiting datagrams and TLS's finished handshakes were cleared as a port stopped listening.
- The unread writes of a host without rights were left out on purpose, for want of a budget.
- What a planned move had passed on was lost whenever no node opened the parcel.
- A stop kept on the disk only what a sweep had put there, and never the writes that still waited in a session.

The simulator's `Accounted` began with the writes that a process had read, and so saw none of this.

## Fix
There is one exit, in `shard/src/stations/closing.rs`. [Its journal](../one-exit-for-input.md) has the design.

## Test
- `planned_stop_discards_writes` and `lost_address_discards_writes` leave 1.2 MB in one socket, and writes in waiting connections. The second has UDP and TLS too. Each demands the exact number. Before the fix the chain knew 1,031 of 200,200, and 340 of 102,080.
- Three tests in `shard/src/stations/tests.rs` cover a release, a removed port and a frame that the input's end cuts.
- `Accounted` now begins with what TCP has acknowledged. The planted bug `parcels-pass-for-adopted` is for it.

## Cost
A stopping node now refuses and closes the connections at its own address as soon as its last cell's turn comes, where they used to hang until its exit. A stop takes one more flush. A closed port costs two more system calls, and a moved connection one message to each peer.

## What is left
- A write can be counted and also logged, if a fault keeps the next holder's word from the former one for 250 ms.
- Until a cell is at level 8, a parcel that no node opens is still lost.
- A TLS station's first request is lost if its handshake is still under way as the process exits, or as its port is removed.
- UDP acknowledges nothing. A datagram that finds no room before its station has a session is lost like one on the wire.
- Bytes that make no request are only counted as malformed. That takes in a vendor's write that is its connection's first, and by chance has an RTU checksum. The stricter checker found two among 1.7 million connections.
- A start that fails drops what has come to its ports, like a crash.
