# 3120: a node aborts when its source address changes between two handshakes

## Found by
A model that ran `qgate plant faults` with a flapping link, before the release.

## How it showed
A leader whose cable had no carrier aborted with "a line uses only the sockets that it has dialled".

## Cause
A change of the source forgets that connecting has been failing. The line then asked whether its socket's route was current before it looked whether it had a socket. The models of the network answered for any socket, so no test saw it.

## Fix
It looks for the connection first, and the line's model refuses that question about a socket that isn't open.

## Test
`a_line_that_is_between_two_handshakes_when_its_source_changes_is_not_steady`.
