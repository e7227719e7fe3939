# 378: a station without SACK that connects for each job was not watched

## Found by
A model that had written none of the product, on real processes. It is a part of [bug 90](090-abandoned-commands-after-short-cuts.md).

## How it showed
A station that had answered probes connected anew, and was cut off for 1.35 s just after its first poll. The command that it gave up on ran 1.5 s late.

## Cause
The node forgot that a machine answers probes as soon as it had no connection. Without SACK, it takes up to 260 ms to learn that again.

## Fix
The node remembers it, as it does a machine's lapses.

## Test
`a_machine_that_answered_on_its_last_connection_is_watched_from_the_start_of_the_next` in `qgate-backlog` fails without the fix and passes with it. The finder's script passes.

## Cost
A machine that ignores probes can lose up to three writes if it follows one that answered them at the same address. A station is still not watched on a node until one of its connections there has lasted long enough to show that it answers.

## Attempts
None failed.
