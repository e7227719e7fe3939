# The plant's flood on a slice of six nodes

## The question

Does the plant's flood, with its polls, miss the deadline for under 0.01% more of its writes than the model gate, on 105 nodes of two cores? A write misses if it is lost, or is received over 50 ms after its send.
[The last run](plant-on-105-nodes.md) missed 0.256% against the model's 0.080%.

One machine can't answer this. On small rented machines a tunnel carries each packet on the node's own cores, a hop takes about 1 ms, and the host stops a machine that has used its quota. Loopback has none of that.

## The method

The smallest cluster that has the plant's density and more than one group is six nodes of two cores, with six four-core machines for the stations and controllers. It carries 22 of the 380 cells: 8,684 writes and 34,737 polls a second,
with Zipf 0.3 and controllers that take 32 requests at once. The gates run in turn on the same machines, at least three times each, and every answer is checked.

The slice passes if qgate's share of missed writes, and its share of unanswered polls, are each under 0.01% above the model's, summed over those runs. Only then does the whole plant run, once, with faults and the checker.

The first cluster also runs a build with switches and a trace of each write, to say where a missed write spent its time.

## The second question

The first cluster's trace showed writes that wait 3 ms for polls, and controllers that get no write for up to 700 ms after a stall of 30 ms, each time after a reset.
Which rule resets those connections, and what is left without it? The stalls come from the machines' host, so the same slice must answer that.

## The third question

With both causes removed, does the slice pass? And do turns of 1 ms, or fewer bare acknowledgements, save writes there? One setting with both did best on the second cluster, so they must be tried apart.

## The fourth question

On the third cluster the host took up to half of one machine's time, and qgate then missed ten times as many writes as the model. Runs a minute apart meet different hosts, so they can't say why.
Which of real time, inquiries, elections, leases, gaps and bare acknowledgements makes such a machine worse? One long run switches each at random every second.

## The last question

Does the slice pass with the package's build, with its logs checked? The same build from before the two fixes runs in turn with it and the model.
