# Six faults at the edges of a node

| problem | options | choice |
| --- | --- | --- |
| Writes left just as the fence closed, and the line reset a healthy device up to 15 times a second. | Only a reset removes a stopped write from its socket, so the cure is not to start. Dropping it in the line alone would have turned every `controller_busy` into `late`. | The queue gives a write up 2 ms early, and the line at 1 ms. Ten bursts then cost no connection. |
| `waited_us` counted from the earliest possible arrival, less 1% of the deadline for clock drift, and was capped. | Adding half of the least round trip between two nodes left the median 0.04 ms too long, but understated a wait by up to 3.7 ms under the simulator's faults. | The kernel's receive timestamp, moved to the leader's clock by the bound that deadlines use. After a pause around `send`, `TCP_INFO` says on which side the bytes left. |
| A firewall's refusal ended a hold. | Counting no refusal would cost every crash `transit_max_ms`. Counting only pings would cost every pause as much where ping is blocked. | An accepted connection counts. A refusal needs an echo reply too. |
| Valid first frames were taken for RTU. | Eight bytes can be both, and nothing tells which was meant. | Without RTU, the node does what the controller would. It still refuses a stream that is wholly RTU frames and not wholly Modbus TCP. |
| A connection lost its first write after an overload. | | The refusal expires after one deadline. |
| Any 127.x address counted as local. | | The route decides, and all nodes must be on the machine before holds are skipped. |
