# 4017: urgent data parks a write, and a stray byte commands another unit

## Found by
Models that had written none of the product, on real processes of 0.7.0.

## Urgent data
A poll, one urgent byte and a write came in one segment, and about half of such writes ran 3 s late.

**Cause.** A short read passed for an empty socket, but Linux also stops at the urgent mark.

**Fix.** The loop asks for `EPOLLPRI`, and ends such a connection, since Modbus has no urgent data. A further read after each short one would have cost every request a system call.

**Test.** `urgent_byte_parks_a_write`

## A stray byte
An adapter's stray byte and the first seven of an RTU recipe happened to end in their own checksum, and ran as a write to another unit.

**Cause.** The framing waited for the longer reading only behind a zero.

**Fix.** It also waits if only the longer reading is for the last request's unit. The chance of 1 in 65,536 remains where the station changes its unit just then.

**Test.** `stray_byte_commands_another_unit`
