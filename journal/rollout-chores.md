# A walk through the manual, and the chores of 380 cells

## The walk
A reader who had seen none of the code retrofitted a libmodbus controller with a scan of 80 ms, in network namespaces, with one
pymodbus writer and three screens. It lost the write that was under way as the cable moved, and none of the next 90.
After a release, the writer reached the controller 0.5 s after its link came up. These things misled the reader:

| what happened | what we changed |
| --- | --- |
| `doctor` advised a deadline *or* two connections. With the deadline alone, each screen's poll took 321 ms in place of 80. With connections alone, `status` asked for the deadline. | Both are advised together, since a write can still wait for another write. |
| After the cut-over, `doctor` timed its read through the gate, behind the screens' polls, and asked for 1,700 ms. | It passes on the leader's advice, which rests on the device's own time. |
| `status` called the controller down, and the node logged an error and a warning every two seconds. `QgateControllerDown` had no exception for a retrofit, nor `QgateWritesSlow` for a longer deadline. | A retrofit is no longer reported as a fault. |
| The steps lay on four pages, and commissioning never mentioned `rules = "report"`. | One list has them, and `import --learn-rules` sets it. |

A second walk had two writers, and followed the new advice. All 443 logged writes that had ended were forwarded, and the screens kept their 80 ms.
With two nodes dead, the stations were back within 0.5 s of the cable.

In a retrofit of 42 cells with 168 addresses, the first write arrived 1.3 to 2.1 s after a cable went to the isolated switch, and within 0.7 s after a release. That run found a fault by accident.
A station still had a node's hardware address, and the node accepted its connections although the controller was on the stations' network. Each one confirmed the ARP entry, so the station
never found its controller. The node now refuses it. We chose not to announce the controller's address there, since a switch that inspects ARP could shut the port before a retrofit has begun.

## The chores
These are seconds, from one run each of an optimised build. All nodes shared 12 cores, 27 of them for the large plant. Each cell had four controllers that take 20 ms,
160 tags, and twelve minutes of history at 66 writes a second from the example `synthesize`. No station was writing, and the cells had no addresses.

| | 4 cells | 380 cells |
| --- | --- | --- |
| `import`, `tags`, `init` and `bundle` together | 0.08 | 1.6 |
| `status` | 0.04 | 0.17 |
| `doctor` of the plant | 0.22 | 5.7 |
| `doctor` of a node | 1.3 | 2.1 |
| `draft-rules`, before | 0.45 | 46 |
| `draft-rules`, after | 0.24 | 3.4, and 5.4 in a second run |
| `draft-rules --cell` | 0.26 | 0.23 |
| Enforcing the rules: from `SIGHUP` until all nodes agree | 0.10 | 0.76 |
| `release`, and `--undo` | 0.08, 0.18 | 0.11, 0.21 |
| `log --reported`, and `--reason denied` | 0.12, 0.15 | 1.3, 1.7 |
| An old value from the start of a chain | 0.11 | 0.25 |
| The plant's changes in its last second | 0.11 | 1.2 |
| An export of one cell's ten minutes | 0.27 | 0.47 |
| A round of the witness, and of an idle feed | 0.07, 0.09 | 0.22, 0.34 |
| One node's first `archive`, and the next | 0.44, 0.04 | 3.7, 0.06 |
| A scrape of one node | 0.03 | 0.04 |

## The worst gap
`draft-rules` fetched every write as JSON, so a week of the plant would have taken eleven hours. A rule goes only by a write's host, controller, unit,
function and addresses, so each node now sends the first write of each such shape. The draft came out the same, byte for byte.

Having the nodes build the draft would have been no quicker, since reading the chains is what is left. That is about 50 minutes for the plant's week on these
12 cores, and less where each node has its own. The search `--reported` could not serve, because a plant without stations forbids nothing.
