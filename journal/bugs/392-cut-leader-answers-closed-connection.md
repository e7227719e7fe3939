# 392: After a leader's short cut, an answer to a closed connection counts as given

## Found by
A model that had written none of the product, as it tried the rule for late answers on real nodes.

## How it showed
The leader's cable was cut for 0.35 s under a follower's write. The station timed out and closed before the device's TCP repeated the answer. Its retry ran again, in 10 of 10 tries.

## Cause
That of [bug 373](373-closed-connection-counts-as-answered.md): a node looked whether the connection was still open only if it had itself been away. The answer should not have left at all, which is [bug 403](403-leaders-cut-counts-as-device-time.md).

## Fix
The fixes of those two bugs cover it.

## Test
Theirs. The finder's script passes with the first fix alone.

## Cost
None beyond theirs.

## Attempts
None was needed.
