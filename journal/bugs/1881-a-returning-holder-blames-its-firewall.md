# 1881: a holder that returns from a cut gives its address up, and blames its firewall

## Found by
A model that had written none of the product, on real nodes. 0.5.0 doesn't have it.

## How it showed
One node was down, so a floating address couldn't move when its holder was cut off for 8 s. A station asked for it in vain meanwhile. Once back, the holder gave the address up, and `status` blamed its firewall for ten minutes.

## Cause
The third node remembers a station's unanswered questions for 5 s. The returning holder takes that for a present demand, sees no connection for 2 s, and concludes that stations can't reach it.

## Fix
A peer's word counts only once the holder has been in touch with that peer for longer than a question is remembered. A holder that really is behind a firewall therefore gives way up to 3 s later just after its start.

## Test
The case `returning_holder_gives_its_address_up` was expected to show it, and passes. A test in the simulator passed without the fix, and was left out.
