# 1199: a packaged node can't read its certificate for stations

## Found by
A model that ran the manual's page on TLS, and then read the service's unit.

## How it showed
A bundle's `NODE.tls.pem` has mode 600, and arrives owned by root. A node that ran as another user, and owned only its `NODE.key`, exited with `can't use keys/h1-a.tls.pem: Permission denied`.

## Cause
The unit gives the user `qgate` that node's secrets by name, and the new file wasn't among them. The tests of TLS run their nodes as root, and the test of the package has no certificate.

## Fix
The unit hands over that file too, at a start and at a reload. Where it doesn't exist, `chown` complains in the journal, and still changes the key.

## Test
None is automatic, since no test runs under systemd. With the same `chown` by hand, the node above got past the file.

## Cost
None.

## Attempts
None.
