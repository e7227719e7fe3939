# A safe start for a cell

## Problem
A cell that was added to a plant with rules was denied from its first minute, and nothing listed the hosts that read. In a
retrofit, `doctor` could not reach a controller before its cable was moved, so a slow one lost 12 to 48% of its writes at first.

## Marking a write that the rules forbid
| option | verdict |
| --- | --- |
| Readers apply today's rules to old records | Wrong as soon as the rules change. |
| A second record for each such write | It doubles the records of a cell that has no rules yet. |
| A flag in the write, in format 3 | Chosen. It costs no byte if the station has a name, and one if not. |

## Learning readers
Polls are not logged. A table in each node's memory would be lost at a restart, and learning takes weeks. So a note goes in the chain,
once a day for each host and port, and for at most 256 hosts a port. Only cells that report do this, so other polls pay one comparison.

`draft-rules` prints only what the plant file lacks. A whole draft could not be appended to a file that has rules, since the names clashed.

## Timing a live controller
`doctor` counts a device's connections by opening up to twelve. Before a retrofit, the stations hold some, and many devices evict the
oldest. So there it opens one, and advises a deadline, which cures every slow device. On a node it binds to the stations'
interface, because the route to the controller already leads to the isolated one.

For a device that takes 80 ms, `doctor` advised 400 ms and `status` 250. Both now use one function, which gives 400.
