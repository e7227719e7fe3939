# 315: A follower tells its peers of a reply before it sends it

## Found by
A model that had written none of the product, as it tried the last fixes at the gate.

## How it showed
A follower was killed 42 times under 12 stations that reuse their ids, and 3 retries ran twice. In 0.3.0 all such retries did, which is bug 91.

## Cause
So that such a station's next command isn't taken for a retry, a follower says at once that it is answering. That packet leaves earlier in the turn
than the answer. A kill in between makes the reply count as given.

## Fix
Open. Sending the word after the answer moves the gap: a kill in between then silences a new command for 10 s, which is the safer mistake.

## Test
None in the project. The finder's script shows it.

## Cost
None, since the code is unchanged.

## Attempts
None was made.
