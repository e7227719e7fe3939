# Where the whole plant's time goes

## The question

When the plant's flood runs on 105 small machines, where does a write of 0.6.0 spend its time, and how far is that from the least that those machines could need? The answer decides what to speed up.

One machine can't say. There a hop costs microseconds and 27 nodes fight for the same cores, whereas each rented machine has a network hop of about 1 ms, cores of its own, and a host that takes them away.
The slice of six nodes has too few of the slow machines that make the tail. So this takes one rehearsal on five machines, and one short run at full size.
