# 3370: a browser test hangs after one dropped write

## Found by
A model that ran the tests on a very busy machine, before the release.

## How it showed
`the_console_works_in_a_browser` never ended. Its cell's log had a write dropped as `no_quorum`, and then its retry as `id_in_use`.

## Cause
The test was wrong. Its station always uses one transaction id, so the gate rightly closed the connection at the retry. The script went on writing to the closed socket, of which Node.js says nothing.

## Fix
The station connects again, and fails after 240 tries.

## Test
Against a server that ignores the first frame and closes at the second, the old function hung and the new one finishes. That was tried by hand.
