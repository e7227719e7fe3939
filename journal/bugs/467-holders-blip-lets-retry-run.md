# 467: a short cut of a floating address's holder lets a retry run again

## Found by
A model that was asked to break the fixes of bugs 431 and 451, on real nodes.

## How it showed
The leader held a floating address, and its cable to the stations was cut for 0.15 s under a prompt write. The new holder reset the station. Its retry behind a poll ran again once the old holder was back, in 10 of 10 tries.

## Cause
The old holder had written the answer to its socket, so losing the address found no write under way. The cut was too short for the node to reset the connection itself, so it reported the reply as given. That is from the finder's reading of the code.

## Fix
Any end of a connection takes back its unacknowledged answers, if the node has lost a peer since their writes came.

## Test
The case `holders_blip_lets_retry_run` shows the fault without the fix, and passes with it. So does the finder's script.

## Cost
One system call as a connection that has carried writes ends. A retry that comes in the milliseconds between the node's report and that end can still run.

## Attempts
Taking answers back whenever an address is lost was weighed. At a planned stop, a delayed acknowledgement would have made the gate drop new commands.
