# 4016: a killed leader's write lingers in its kernel

## Found by
A model that staged the known limits. It was new in 0.7.0, with [the polite client](../a-polite-client.md).

## How it showed
The leader's cable to its controller was cut under "set 100", and the leader was killed. Another program cleared the interface's filters, and the write landed 1.1 s late, behind "set 200".

## Cause
Behind the fence, a kill closed the socket in the ordinary way, and the kernel went on repeating its bytes.

## Fix
A socket has a linger of zero from the sending of a write until a reply finds all its bytes acknowledged. That is now one rule, with or without the fence.
The finder proposed to keep the linger from the first write on, at one call for each connection. But nearly every kill would then reset the device, which ends a jsmodbus server (3162).

## Test
The case `killed_leaders_write_outlives_its_fence`. `a_killed_node_s_connection_is_closed_in_the_ordinary_way` still passes.

## Cost
Three short system calls, at most four times a second for each connection. The first version paid them for each write, which the main job can't afford.
So a kill resets a device that has a write under way, or has had two within 250 ms and has answered nothing since those were over.
