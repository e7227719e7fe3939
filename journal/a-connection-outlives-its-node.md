# A connection outlives its node

## Problem
A pause of 300 ms broke every connection on the paused node. Stock pymodbus was then out for 12 s, and libmodbus and mbpoll for good.
A prototype on 0.6.0 kept all of 880 connections by notes that leave ahead of each reply, but it ran seven writes late in partitions. [The rules](../docs/internals/kept-connections.md) are those of the design that replaced it.
