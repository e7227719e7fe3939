# 1200: `watch` was blind for a minute after a clean restart

## Found by
A model, with the case `watch_against_a_model`.

## How it showed
All three nodes were stopped just after a confirmed write. After their start, no poll was logged for a minute, and `state` gave outdated values as certain.

## Cause
A watch waits for an unanswered write whose record it has missed. It asked the controller's holds, which can still count a write as unanswered after a restart though the chain has its answer. There that costs only a probe.

## Fix
The chain's summary must list such a write too.

## Test
`watch_against_a_model` had 24 outdated values before, and has none. `watch_misses_a_change_in_an_outage` stops the nodes just after a write too.
