# Where an RTU request ends

## The problem

A serial line ends a frame by silence, and TCP doesn't carry silence. 0.6.0 made up for that with pauses, and two of its known wrong commands came from them.

- A frame passes its CRC again with each zero behind it, and one CRC in 256 ends in a zero. So a vendor's command whose last byte came over 5 ms late was logged and sent without it (bug 1320).
- A stray zero and the first seven bytes of a request pass as a broadcast once in 65,536 requests. If the station stalled just there, that broadcast ran (bug 1308).

By then one `match` chose among five pauses, by the size of the last cut piece, the longest gap, the units that the connection had addressed, and the deadline. Each arm answered one tester's find.

## The options

| option | verdict |
| --- | --- |
| A longer pause | No pause inside a deadline of 50 ms is enough, since one retransmission takes 200. Half the deadline for more frames had already cost a station 11 to 13 of 100 commands. |
| Learn a function's length from the requests that the device confirms | The first request is still a guess, and many vendors' functions vary in length. Not built. |
| Always add the zero | Then 255 frames in 256 are a byte too long. Not built. |
| **Take the length from the standard or the plant file, and refuse the rest** | Chosen. |
| For two readings, wait 500 ms and then log the broadcast as late | It never runs, but it logs a command that perhaps nobody sent, and keeps a timer in the shard for that alone. |
| **For two readings, treat the bytes as an unfinished frame** | Chosen. Further bytes decide, or the existing limit of 2 s closes the connection. |

An entry of `request_lengths` names a request by its first bytes, since vendors often put a sub-function behind the function code. It gives a fixed length, or the place of a count.
The standard's lengths for functions 8 and 43 are built in. The standard lets the echo test of function 8 carry any data. We take two bytes, as every other sub-function has, and a plant may declare more.

## What it gains and costs

The pause, its timer in the shard, the memory of cut pieces and of addressed units, and the search for a second frame behind an open one are gone. A vendor's command no longer waits 5 to 25 ms of its deadline.

- A vendor's function with neither a fixed length nor a count of one byte can't come from an RTU station. It still passes from a Modbus TCP station to the same serial line.
- A station that sends byte by byte loses a broadcast of function 6 to the addresses 5,632 to 6,143, if its first byte comes within 100 ms of a reply. Its connection closes 2 s later.

## What remains

A rare stray byte that isn't zero could likewise pass for a unit's id. We tried by reasoning to treat it the same way. Every write to those addresses from a station that sends byte by byte would then have two readings, whatever its unit, so we left it.
It needs an adapter that adds such a byte only now and then, and only after the reply, and then the chance of one in 65,536.

## A wrong guess

We expected the rules for stray bytes to need no change. One test failed: a vendor's request whose first byte came alone, and whose rest was a valid request to unit 65. With its length declared it reads rightly again.
