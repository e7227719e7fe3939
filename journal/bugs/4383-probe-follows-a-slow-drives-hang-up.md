# 4383: one probe follows a slow drive's hang-up (open)

## Found by
The model that fixed [4382](4382-first-command-waits-for-a-probe.md). 0.7.0 does the same.

## How it shows, and why
A device that must answer before it takes a write, and is too slow to do so while one waits, is probed right after a hang-up. A watchdog that any request feeds starts its time anew, once. One that goes by the connection has already tripped.

## Why it stays
The other choice drops commands in healthy use. With `watchdog_ms` the line knows how long to keep silent.

## Test
`nor_does_it_hear_one_before_that` in the line's model is expected to fail.
