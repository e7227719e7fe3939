# 151: `release --undo` passes while names are unknown

## Found by
A model that was asked to break the first fixes of addresses and names, and had written none of them.

## How it showed
After the nodes had restarted without DNS, `--undo` exited with 0 while every write still bypassed the gate.

## Cause
A node doesn't probe for an address whose controller's name is unknown, and the command took no news for good news.

## Fix
That of bug 132: the command needs a node's word that it hears each controller.

## Test
That of bug 132. The script that showed this one passes.

## Cost
None.

## Attempts
None failed.
