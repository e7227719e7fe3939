# 4384: with a source address, a host's polls cost its writes (open)

## Found by
A model that reviewed the fix of 4041, on real processes. It is new in 0.8.0.

## How it shows
A controller takes 60 ms, and has `max_connections = 4`. A server polls on two connections and writes on a third. It lost 15 of 40 writes and got 12 polls a second, where 0.7.0 lost none and gave 21.

## Cause
[Reads follow writes](../reads-follow-writes.md). Further connections come from the node's own address, so all polls of a host that has written stay with the writes.

## Why it stays
Nothing was built.

| option | verdict |
| --- | --- |
| Undo the rule for hosts | A device that keeps a selection for each address gives another client's record, and nobody is told. A dropped write is logged, and a longer `deadline_ms` saves it. |
| Follow for a second or two after each write | It guesses how long a selection is used, and a steady writer loses just as much. |
| Give that host further connections from the source address | The likely cure. It needs a third kind of connection, and an answer for watchdogs that go by the address. |

## Test
The fault case `polls_of_a_writing_host_cost_its_writes` is expected to fail.
