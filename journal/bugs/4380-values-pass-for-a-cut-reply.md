# 4380: ordinary register values passed for a cut reply

## Found by
A model that reviewed the fix of 4041, on real processes. No release had the bug.

## How it showed
The gate refused a sound reply, ended a drive's connection and blamed the device. With sixty small 32-bit numbers in a block, that took 29 polls after a single lost one, and 3 of 956 rounds with a pipeline and no fault.

## Cause
Six bytes counted as a hidden reply: an awaited id, three zeros and a length. Every 32-bit number from 3 to 255 supplies the last four, and the ids go through all values.

## Fix
A hidden reply must also have its request's function, and a length that fits both the request and its own layout. If it ends inside the outer reply, another frame must follow it. An abandoned request's PDU is kept for that.
The unit id isn't compared, since devices fill it in at whim. The reply's own id still counts, since a device may begin a reply again.

## Test
`ordinary_values_never_pass_for_a_hidden_reply` in the line's model.

## Cost
A cut goes unseen if the next reply misstates its length, or if its first piece has under eight bytes and ends just where the cut one should. That was six bytes.
Registers that hold the image of a fitting reply, id included, are still refused.
