# 80: a stalled output keeps a node from exiting, and a closed one aborts commands

## Found by
A model that had written none of the product, on commit 49e09ef.

## How it showed
With nobody reading its diagnostics, a node still held its folder 33 s after `SIGTERM`. `init`, `bundle` and `key` died
of `SIGABRT` behind a closed pipe or on a full disk.

## Cause
The logger's guard and the last error both print with a blocking write. `println!` panics on an error, and the program
aborts on a panic.

## Fix
A node that has ended exits after 2 s at the latest, whatever its output does. The program's crate has its own
`println!` and `eprintln!`, so a command finishes its work and then exits with 2 if its output was lost.

## Test
`stalled_output_blocks_exit` and `closed_output_aborts_commands` in `tools/faults/cases`.

## Cost
A node's last lines are lost if their reader is stalled.

## Attempts
`anstream::println!` ignores a closed pipe, but still panics on a full disk. Returning the error at each print would
have stopped `init` or `key` between two files.
