# 4411: `apply` takes a revision that one node then refuses

## Found by
A model that read the fixes of 4073 and 4074, and tried them on real processes.

## How it showed
A node's `admin_port` went to another port and back, with no restart. A revision then made that port its `peer_port`. The rehearsal passed, two nodes took the revision, and `apply` exited with 1 for the third.

## Cause
A further admin port is never closed, and `own_ports::check` counts a port of either kind as the node's own.

## Fix
It is open, and none has been tried. A restart of that node frees the port.

## Test
It has none.
