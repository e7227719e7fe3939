# 3340: the checker of waits takes an heir for the node that proposed the write

The fault was the simulator's, and the log was within its stated error.

## Found by
Six of the simulator's 9,600 `--keep` seeds, before the release. We traced 951059316, the only one that still failed at commit bd92bc2a.

## How it showed
`TrueOutcomes` said that a logged wait was 1.2 to 1.7 ms too long.

## Cause
A follower proposed the write, so the delay of its link to the leader was added to the wait, as the checker allows. The leader then inherited the connection and gave the reply. The checker went by the node that replied, and so allowed for no link.

## Fix
It goes by the node that had the connection when the write left for the controller.

## Test
That seed and the fresh 953019099 fail without the change, and pass with it. There is no lasting test, since any change to the logic moves the seed.
