# 1841: three steps of the manual failed if followed to the letter

## Found by
A model that had written none of the product, on real nodes.

## How it showed
After going back to 0.5.0, no node started. An upgrade from 0.4.0 never got past its second step. A stolen node's certificate was overwritten before it could be revoked.

## Cause
The nodes' key folders kept a revision that 0.5.0 can't read. The check always names nodes of 0.4.0, which can't say which files they have. And the steps for the certificate were in the wrong order.

## Fix
The manual has the nodes' key folders moved aside too, ends the check once it passes, and revokes first.

## Test
Only the finder's script covers going back. Its control follows the new step. The other two were not run again.
