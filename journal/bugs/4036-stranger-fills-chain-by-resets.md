# 4036: A host without rights added a note to the chain with every reset

## Found by
A model that read the design of 0.7.0, and staged it on real processes.

## How it showed
At a controller with an interlock, an unlisted host connected, wrote twice and reset, over and over. That added 15,000 notes in 10 s, or 3 GB a day, where the manual allows 500 MB.

## Cause
A connection's identity was both a cache and an authority. Counting its unread writes took it out and never put it back, and no identity meant "may write". The budget for forbidden writes was charged by one caller, so notes never met it.

## Fix
Every connection has an identity from its accept on, and a reload replaces it at once.
Every record enters the relay by `Relay::push`, which takes its `Cause` and charges the budget. A note that a station has caused goes by `Ingress::note_for`, and is free only if that station may write, and so could fill the chain in any case. A session may not write until its shard says so.

## Test
`stranger_fills_chain_by_resets`. [Bug 4200](4200-denied-polls-fill-the-chain.md) is of the same kind.

## Cost
A reload works out all identities in one turn. The next sweep used to do that.
