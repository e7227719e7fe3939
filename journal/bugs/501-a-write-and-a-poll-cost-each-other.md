# 501: a write and a poll on one connection cost each other

## Found by
The simulator. Two tests with one seed each failed once its stations sent real bytes, and other seeds showed that both had been lucky.

## How it showed
| case | with ready-made requests | with real bytes |
| --- | --- | --- |
| A healthy cell with flushes of 5 ms, for 20 s: seeds that lose a poll | 2 of 16, with 4 polls | 5 of 16, with 6 polls |
| A hall that is offered twice what it can take, four fifths in polls: writes lost of about 1,560, in 8 seeds | 5 to 16 | 10 to 23 |

## Cause
In the first case, a write has waited 27 ms for a poll of its registers, and passes it. That poll is then given up, as [connection-order.md](../connection-order.md) decided.
In the second, nearly all the writes were dropped as `late`. They were not traced one by one, and we suppose that they spent those 27 ms behind a poll.
Real bytes add to both, since requests that are read together are dated from when the node last looked.

## Fix
None. It costs availability only, and earlier fixes of this trade-off moved the loss from one side to the other.
[A later rule for overload](../capacity.md#the-rule) leaves the second case at 0.1 to 0.85% of the writes, in 24 seeds.

## Test
`no_election_and_no_loss_when_healthy` bounds the loss at four polls and no write.
`polls_give_way_before_writes` holds each of those 24 seeds to 1% of the writes.
An expected failure that searched 64 seeds for such a loss found none once a connection had one ring, and was deleted. The loss came back unnoticed, so `slow_disks_cost_a_healthy_cell_no_poll` is restored.
Two expected failures lose a poll that is read together with its writes, as two disks stall for 20 to 29 ms. Requests that come 0.1 ms apart lost none in 1,000 seeds, and a test demands that of 300.

## After an outage
No write now passes a poll while an outage's writes are being logged. In 24 simulated outages, the last node lost 35 polls in place of 516, and 33,570 writes after its peers' return in place of 33,319.
