# 1362: a passed connection was missing from reports, states and searches

## Found by
A model that had written none of the code, on real nodes of 0.5.0.

## How it showed
An export, a renamed controller and a search between two renewals each hid an open connection, and values that its tool had changed stayed certain. `--changes` hid a write that undid such a change (bug 1202).

## Cause
Each reader knew of a connection only by its `opened` record, and by the name in that.

## Fix
`Passages` gives the connections that are open at any record, from the summary before it. In an export, a renewal or an end without its beginning stands for one. A connection whose name may have changed counts for all devices. A search marks each write that an open connection could reach, and gives it no old value.

## Test
The last three tests in `tests/audit/guard.rs` fail on 0.5.0.

## Wrong guesses
The plan was a new record that names the device. It would have done nothing for existing chains, and the summary had the facts already.
