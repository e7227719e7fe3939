# Polls leave late in the scan

This follows [the second connection](second-connection.md) and [more connections for screens](screens-and-own-polls.md).

## The problem
A device gets no trial of a second connection while a writer is on the first. So a writer that came before the screens and stayed lost 11 to 17% of its writes at a scan of 50 ms, and half at 100 ms (bug 1548). So did every writer of a device that takes one connection.

## Can the gate learn it safely?
We set out to learn that the device takes another connection, with no risk to a write or a drive. That can't be done once it has had a write. A drive with one slot that evicts and a controller with four send the same bytes until the second handshake, and that handshake stops the drive.

| option | verdict |
| --- | --- |
| A handshake without its last segment | It shows nothing of the device's program, and lwIP can evict for a SYN. |
| Open an older connection for the device to evict | A device that takes one and refuses the next then refuses the one for writes. |
| Try each idle device before its first request | Only a read tells slow from quick, so every device of the plant would be read unasked, by every new leader. One that ignores that read would hold the first write for a timeout. And at a cut-over the stations are already retrying, so there is no idle time. |
| Count the old connections that the device probes after a cut-over | That is proof, but only once, and only for a device with keepalives. |
| **Need no second connection** | Chosen, and the only one that was built. |

## The rule
A controller answers at the end of a scan, however early in it the request came. The gate sent the next poll just after an answer, so it held the connection for a whole scan, and a write couldn't wait that long.
Now the poll waits in the queue for most of the scan, and is answered at the same moment as before. A write that comes meanwhile finds the connection free. One that comes later waits only for the rest of the scan.

The wait is three quarters to fifteen sixteenths of the shortest of the last 32 scans. There is none unless two of them were too long for a write.
Nothing is assumed of the device. If a late poll takes as long as an early one, the device has no scan, or the poll has missed it. The waits then pause for 0, 3, 15 and so on up to 1,023 answers.

Three first versions were wrong:

| mistake | how it showed | cure |
| --- | --- | --- |
| Old scans were kept while late polls failed. | In the line's model, a scan that doubled lost 5 writes. | The second miss in a row forgets them. |
| Writes counted as scans. | A simulator test has slow writes and quick polls, and those polls waited for nothing. | A write can only shorten the estimate. |
| Late polls alone kept the estimate up. | When an even scan halved, each poll met every second one, and the screens stayed at half their rate. | Any request that leaves early shows that. After 256 answers without one, a poll leaves at once. |

## Results
Real nodes with default settings and a source address had 25 controllers, whose scans varied by a fifth. Each had three screens, and a writer that wrote three times a second and never closed its connection. The old and the new program ran at the same time on ten idle cores, once, for 30 to 45 s.
Five kinds of device were tried: those that take one, two or four connections, and those that take one or two and evict their oldest. With the writer first, all five behave alike, so their writes are added up.

| scan | screens without a pause: writes lost before | now | screens that read three blocks a second: before | now |
| --- | --- | --- | --- | --- |
| 10 and 30 ms | 0 of 1,230 | 0 of 1,212 | 0 of 1,571 | 0 of 1,563 |
| 50 ms | 77 of 529 | 0 of 615 | 48 of 726 | 3 of 779 |
| 70 ms | 149 of 460 | 1 of 611 | 127 of 644 | 7 of 775 |
| 100 ms | 210 of 392 | 3 of 603 | 263 of 505 | 2 of 778 |

With the screens first, the devices that take two or four lost no write, before or now. The other three kinds lost 46 of 236 writes at 50 ms and 106 of 176 at 100 ms, and now none of 280 and none of 276. No poll was lost, and no connection that had written was evicted.

Those runs were of the first version. The final one lost 2 of 2,346 writes with the screens first. With the writer first it lost 27 of 3,056, at every scan alike, in a run that we take to have had a change of leader. A later run of the release's code, alone on those cores, lost none of 2,423 up to 70 ms, and 7 of 605 at 100 ms.

## What it costs, and what is left
- The writes that now get through take their scans from the screens. At 100 ms those get 22% of their direct rate on one connection, where they got 30%. The device answers as many requests as before.
- A poll that comes to an idle connection can't be timed, since an uneven scan is soon out of step. A write just behind it can still be lost.
- A scan that varies by more than about 40 ms leaves no safe moment.
- With the writer first, screens that poll without a pause still share one connection, and get a third of their direct rate. `max_connections` cures that.
