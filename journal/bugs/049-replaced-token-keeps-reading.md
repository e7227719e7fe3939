# 49: a replaced token or a retired key goes on reading

## Found by
A model that had written none of the product, on commit 49e09ef.

## How it showed
A reader that followed `/api/log` got every write after its token had been replaced. A history connection with a retired
key was sent 101 new records. If `admin.sha256` could not be read, the reload counted as a success and the old tokens
stayed valid.

## Cause
A token was checked once for each request, and a key once for each connection. Only links and nodes' admin connections
were checked again. The admin port read its keys after the reload had been applied, so its error could only be logged.

## Fix
The admin port closes every token's connection when either token's hash changes. A history connection, in either
direction, checks the peer's key against the present key folder at each read and write. The admin port's keys are read
before anything is applied, so a failure refuses the reload, and `status` and `qgate_reload_failed` show it.

## Test
The three tests of `crates/qgate/tests/field/access.rs`.

## Cost
Replacing one token also closes the other's connections. `log` and the feed connect again by themselves.

## Attempts
My first test used `qgate log --follow`, and passed without the fix, since that command makes new requests as it goes.
The test now holds one HTTP answer open.

Adapted copies of two finders' scripts were run, and both pass. One greets a node with protocol version 3, and now says 4. The other gave up if the reload closed
the connection on which it was waiting for a 401. It now asks again, and still shows the fault on 49e09ef.
A second model read both copies and ran them, and found their verdicts unchanged. The first can't be staged on 49e09ef, which speaks version 3. It still demands that the key gets history while it is valid.
