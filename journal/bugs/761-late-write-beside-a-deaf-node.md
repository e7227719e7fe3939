# 761: one write came 64 ms after its send, beside a deaf node

## Found by
`a_deaf_node_or_a_flapping_link_costs_a_cell_none_of_its_addresses`, once, in the full CI. The machine was starved: the stations ran 110 ms late at p99.9, the median write took 26 ms, and leaders changed 201 times.

## How it showed
"P2: a write that a long cut had held up was carried out", for one of 18,916 received writes:

    h1-c02: write 2760 to plc1 through its address, sent at 1799440228.332765, received 64.35 ms later,
    record 3906 (Forwarded), at the node 34.04 ms after the send by its clock and on its way 30.33 ms
    after that, 852.3 ms into deaf of ["g1-b"]

## Cause
For that first write it was not found, and a breach of P2 is not ruled out. The round's files went with the test's temporary folder, so this rests on the report and the code.

- The cut did not hold this write. g1-b heard nothing from 0.8 s before the send until 6 s after the receipt, so g1-a or g1-c took it. With floating addresses, `blocks_way_in` blames a cut of any node of the cell. Without that, the finding would be "received a write after its deadline", and the test would fail too.
- The 34.04 ms are not where the deadline began. A record's time and `waited_us` go by `came_at`, the arrival of the last request of a read. The cutoff goes by a lower bound, which for the earlier requests is when the socket was last empty. The log doesn't show that bound.
- The write left 64.37 ms after the send, so with a cutoff of 45 ms that bound lay at least 19 ms after the send. Either the write took that long to reach the socket, which P2 doesn't count, or the bound or the cutoff was wrong.
- The two logged times add up to the receipt within 0.02 ms. So the conversion between the nodes' clocks was right, and nothing held the write on its way out.

The likelier cause is a wait in the station's TCP or in the starved kernel. A reading of `arrival.rs`, `stamped.rs`, the session's input and `quiet_at` found no way for the bound to pass the arrival.

It then recurred twice on machines that weren't starved, once in 24 runs side by side. Both writes were sent about 200 ms into the fault, and reached their node 44 and 204 ms later.
In the run that we kept, the write was alone on its connection, and 204 ms is TCP's time for one repeat. Another connection to that address sent 0.6 ms later, and that write arrived only with its next, after 29 ms.
So the address lost packets for a moment, about 100 ms after it had moved. We guess that the deaf node, which can still send, drew them back by ARP. We captured no packets.

## Fix
The checker guessed from a fault's times whether the network had kept a write. `plant faults` now captures the packets at each node and at the controllers, and dates both arrivals by the kernel's stamps.
A write must reach its controller within a deadline of reaching its node. It must not run at all if it took over 430 ms to get there, whatever the fault. A write like the first above is now either shown to have come late, or is a finding.

The two later writes reached their node late, which P2 allows, as in [bug 90](90-*.md). The first can't be settled any more, since its files are gone.

## Test
`a_captured_write_is_judged_by_its_age_at_the_node_and_by_its_time_from_there` tests the checker, and `a_write_has_arrived_once_it_and_all_before_it_have` the capture.

We then tried to repeat it, and two more late writes that a prototype's campaign had shown on starved cores. Seven campaigns ran the nodes of 0.6.0 through 144 pauses, kills, partitions, pulled cables, restarts and deaf spells.
Each had one core for its nodes, stations and controllers, alone or shared with one or two other campaigns. They lost up to a fifth of their writes. Of the million that ran, none was late, by the old checker or the new.
So we have no evidence that 0.6.0 has the fault, and no explanation of those two. The hardest of them kept a cell's stations out for 3.4 s beside a deaf node, which we didn't trace.

Two campaigns of 0.7.0 with cuts of the stations were clean, and the capture showed 52 writes to have been held up before their node.

## Attempts
The first fix let a write run that came to a floating address within 300 ms, if the controller had it within a deadline of its logged arrival. A second model rejected that, since it would miss a node that dates a write too late.
It then also asked that the station had seen the write unacknowledged, which a delayed acknowledgement fakes for 40 ms. The capture replaced both.
The stamps of sending at the station were no option, by reasoning: a repeat may be spurious, so the last sending is no bound on the arrival.
