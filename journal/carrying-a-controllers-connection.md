# Carrying a controller's connection to the next leader

## The problem
Some drives stop when the connection that commands them ends. Each planned stop of a leader ended it, and so did the lead's return and most changes of settings ([bug 2820](bugs/2820-planned-work-ends-a-drives-connection.md)).
The new connection had a purpose, though. Its handshake from the source address ends any write that lies in a stalled link.

## The rule
1. A leader that hands over promises its successor each connection from the source address, ahead of the status that names it.
2. It parks one once it has stepped down, every byte is acknowledged, and no answer is awaited. The socket is closed in silence before its numbers leave.
3. The successor takes the address only once all have come, or when its requests can wait no longer. It adopts each in place of a handshake.
4. It sends no request until the device has answered a keepalive with exactly the parked numbers. Otherwise it resets the connection and makes a handshake.
5. An adoption ends no hold. A write of unknown fate still demands a handshake.
6. The old leader resets a connection that nobody has taken.

## Options
| question | options | choice |
| --- | --- | --- |
| Who gets it? | Both peers, with an epoch, as for stations | The named successor alone. One message to one node can't be adopted twice, and needs no look at the chain. |
| How does the successor know that it works? | Trust the numbers; a Modbus read; one byte left unacknowledged; a window of zero that only a valid answer opens; the line's own keepalive | The keepalive. A chip with one hardware address for each socket goes on answering the old machine, so trust would leave the first write in doubt. A read costs a scan. The kernel would time the one byte by the old leader's timestamp. The window has no event to wait for. The keepalive and its listener were there already, in the simulator too. |
| Does the old socket stay open? | Until the successor has it, or not | It is closed at once. On one machine the successor couldn't make its own otherwise. A device's keepalive in those milliseconds draws a reset, which costs what every move used to. |
| Who tells the device if the plant stops? | The successor as it exits, or the old leader | The old leader, which waits for the word "taken". The successor may have exited before the promise came. |
| What about a poll that timed out long ago? | Never carry that connection, or only while it is the newest | With ids, a later answer is enough, since the ids go on. Without ids, every request must have had its answer. |
| Which settings need a new connection? | A list of those that don't, or of those that do | Those that do: the address, the protocol, the ids and the source address. `diff` goes by the same function. A connection that has had no answer is still replaced, since the new setting may be its cure. |

The round trip, the writers and the result of the [second connection's trial](../docs/internals/devices.md#the-second-connection) go along too. The kernel has no round trip on a new socket, and a line would take the device for distant. No trial may be made beside a drive's connection, and that is now never new.

## Evidence
Five drives that stop when their connection ends each had a cell of a retrofit, with a station that wrote and one that polled ten times a second. Each of the three nodes was rebooted three times. Both programs ran at the same time, on crowded cores.

| scan, deadline | trips before | trips now | failed writes before | failed writes now |
| --- | --- | --- | --- | --- |
| 0, 50 ms | 6 | 0 | 0 | 0 |
| 5, 50 ms | 6 | 0 | 0 | 0 |
| 20, 100 ms | 6 | 0 | 0 | 0 |
| 50, 400 ms | 6 | 0 | 0 | 0 |
| 50, 50 ms | 15 | 0 | 9 | 0 |

The programs differ in more than this change, which may explain the last row's writes. Only Linux has been the device.
In the simulator, a connection that is carried with an open write makes that write run late, and the checker finds it. That and two other bugs are planted.

## Wrong guesses
- Two of those bugs at first got past the tests. One test sent its write after the stop, so the old leader never had it.
- A leader forgot its writers as it stepped down, which is before it parks. A station that left at that moment was then never missed, and its drive would have run on. `the_device_sees_the_loss_of_a_station_that_leaves_around_the_move` found that.

## Cost
Three small messages for each controller and move. Nothing is on a request's path. A device that answers only the old machine costs its first write a fifth of the deadline.
A move still makes a new connection if a request outlasts the successor's wait, which is half a deadline while requests wait there.
So did a move [within a minute of a controller's outage](bugs/2882-quick-second-move-ends-a-drives-connection.md), at times, which is fixed. A device without ids lost its connection at each of 12 planned stops under steady writers, where its line also stops for over a second.
