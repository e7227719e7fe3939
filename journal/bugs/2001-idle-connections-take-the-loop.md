# 2001: the probes of idle connections can take a whole loop

## Found by
A model, as it measured the prototype of [the rule that proves a write's age](../a-write-proves-its-age.md). No release had it.

## How it showed
5,000 idle connections that may write took 70% of a core, with 29,000 probes a second. By those figures a loop is full at about 7,000, and then drops healthy writes.

## Cause
Each connection needs six probes a second, and nothing bounded their sum.

## Fix
A loop sends at most 8,000 a second. The other connections go by their host's proof.

## Test
The case `idle_connections_take_the_loop`, and the unit tests of `share_probes`.

## Cost
Writes past the budget are undated.

## Attempts
See the design.
