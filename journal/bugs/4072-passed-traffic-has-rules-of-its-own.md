# 4072: passed traffic goes by another address, time and size than writes do

## Found by
A model that tested passed connections, on real processes.

## How it showed
A node whose look-ups failed passed a connection to the device that had the oven's former address. A node with a slow clock passed a station after its `until`. Datagrams of 16 bytes took 21 Mbit/s at a limit of 4, and cost 192 of 200 writes. A server answered a UDP controller's call from port 502 with a write, which ran unlogged.

## Cause
The thread for other protocols had its own look-up, its own clock and its own count of payload. It checked only the called port for Modbus.

## Fix
- Each errand brings back the chain's addresses, and a cell with named devices gets one every 250 ms. A connection ends before its next lease if its address is no longer the chain's, so none begins at an old one.
- The node gives the thread the time that its cells go by.
- Each packet is charged 114 bytes more. For TCP the kernel counts the segments of the controller's socket, acknowledgements included.
- One function checks both ends of a connection for a guarded Modbus port, at its start and after each change.

Fixing the address only with the first lease would need no regular errand. But a connection with no way would then be logged before it was refused.

## Test
The cases `passed_connection_goes_to_former_address`, `slow_clock_passes_an_ended_station`, `small_datagrams_outrun_the_pace` and `reply_path_takes_modbus_writes`. The third counts bytes on the cable and not lost writes, so that a busy machine can't fail it.

## Cost
By that count a download loses about a tenth of its speed, and each step of a TCP connection costs a system call more. Writes and polls pay nothing.
An open connection can outlast a change of address by 250 ms. One datagram of 64 kB still leaves as one burst.
