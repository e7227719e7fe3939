# Moving addresses in a hall's flood

## Problem
With both kinds of address, a station's longest gap should be 100 ms when its holder is paused, killed, unplugged or cut from the controllers.
In a flood it was 150 to 500 ms. We laid each lost write against the time since its fault.

| sign | cause | change |
| --- | --- | --- |
| One node held 37 of 42 cells, and lost polls even between faults. | Addresses went by succession, and never came back. | They go to the node with the fewest, and the lead doesn't return without them. |
| Two loops couldn't carry 21 cells. | A holder does all of a cell's work. | A cell with floating addresses counts twice towards the number of loops. |
| After a cut from the controllers, the lead moved at 80 ms and the addresses at 130. | The first ping waited 50 ms, and the successor then waited for all queued writes to expire. | A prompt device is pinged at 25 ms, and those writes are dropped at once. At half the write load the worst gap fell from 207 to 77 ms. |
| One controller was out for 300 to 1,060 ms. | A node that led again within a second used the connection that its successor had ended. | It closes that connection when the source address returns. |
| All cells stalled for 100 ms when an unplugged node came back. | It took all that it had missed for unreported, and each such write made every node search its log again. | A peer that was running all along ends the suspicion. |
| A pause cost 95 ms at any load. | The move waited for the deadline and a beat, and a simulated station needs up to 30 ms to connect again. | It waits 5 ms less. |

## Result
The target is not met. These are single runs on 12 cores of a machine whose other cores were busy. Each gives the median and the worst gap in ms.

| run | pause | kill | unplug | cut from the controllers |
| --- | --- | --- | --- | --- |
| 8,000 writes and 16,000 polls a second, 15 faults each | 92; 104 | 70; 82 | 88; 99 | 80; 172 |
| A flood with four loops, 6 faults each, and the generator's p99 5 ms late | worst 115 | worst 88 | worst 100 | worst 106 |
| The same with 15 each, and the generator's p99 17 ms late | 113; 237 | 107; 557 | 120; 150 | 157; 218 |

A pause can't cost much under 90 ms. The wait is 50, the commit and the reset take about 10, and the station takes 30.

## Left
- In the gap of 557 ms the lead changed three times in 18 ms, and no node could then connect to one controller for half a second. We suspect a handshake
  that was left half done there. Linux answers a second SYN for it only twice a second, and a tickle doesn't end it. We have no capture.
- A node that comes back after a second away still costs the others some writes while it catches up.

## On an idle machine
A capture of a pause showed the first reset after 52 ms and the last after 65. The simulated station then took 20 to 33 ms to connect again.

| sign | cause | change |
| --- | --- | --- |
| The move always allowed a whole beat for the holder's last packet. | In a flood, packets are a millisecond apart. | It allows their recent spacing. |
| The gap of 557 ms | Probably the half-done handshake. A test in namespaces showed that Linux ignores a tickle with a wrong acknowledgement in that state. | A third tickle has no acknowledgement, and ends the handshake. |
| One cell stalled for 160 ms as an unplugged node came back. | That node still claimed the source address, and its routine announcement drew the controllers' answers. They were repeated after 200 ms. | A node that has lost both peers gives up the source address, and sends no reminders. |

A capture of 60 partitions had five such announcements, and four of them stalled a cell. After the change, 60 more had none of either.

These are the worst gaps in ms, in single runs of 15 faults of each kind on an idle 32-core machine.

| | pause | kill | unplug | cut from the controllers |
| --- | --- | --- | --- | --- |
| 15d28f7 | 96 | 79 | 101 | 83 |
| b4a2d3e, with the first two changes | 91 | 73 | 167, and 92 apart from the two stalls on return | 86 |
| 569d539, with all three | 87 | 74 | 97 | 84, but 163 in a cell that the node only followed |

The 163 ms misses the target of 100, and isn't traced.
