# Kept connections: the kernel's side

## The problem

With 0.6.0, a node's pause of 300 ms broke all 240 connections in 24 faults. Stock pymodbus was then out for 12 s, and libmodbus for good.
A prototype kept all 880 connections in 80 faults, but let seven writes run late in partitions. So `on_failover` is `"reset"` by default
until the simulator's seeds and 500 mixed faults of real nodes are clean with `"keep"`.
