# Keys without certificates

## The problem
Nodes must authenticate each other for years with nobody tending them, a node must hold no secret but its
own, and an auditor must verify old history after keys have changed.

## Options
None was measured: a handshake is not on a write's path.

| option | verdict |
| --- | --- |
| A plant CA with X.509 certificates | Rejected. The CA's key is one more secret, whose theft opens every cell. Revoking one node needs a list anyway, and a stepped clock can expire a whole plant. |
| Self-signed certificates, pinned | Would work, but the certificate is only a wrapper to make and parse. |
| Raw public keys (RFC 7250), pinned by the key folder | Chosen. rustls supports them, and the same `.pub` file verifies signed heads. |

One Ed25519 key serves both TLS and heads. TLS 1.3 signs only messages that start with 64 spaces, so the two
uses can't be confused. A key that appears under two names is refused, or one machine would count as a quorum.

## Replacing a key takes two steps
With one step, a link that reconnects between the peers' reload and the node's own is refused, and a second
fault in that window costs writes. So `key replace` adds the new key beside the old, and `key retire` ends the
old one for links. It still verifies history. The cost is that an operator can forget the second step.

## What init doesn't do
"Make the keys that are missing" is wrong on a node, where the others' secrets are missing on purpose. A secret
is made only if its public half is missing too. For the same reason a lost `plant.id` is an error: a new one would
disown every data folder.

## The fingerprint leaves out defaults
Hashing the parsed settings would change every fingerprint whenever a release adds one, and nodes would report
different plant files all through a rolling upgrade. Only settings that differ from their defaults are hashed.

## What I got wrong
I took it that links which stay up across a reload are the safe case. The test that replaces a key under load then lost one
answer, on its second run. The links had stayed on the old key, so retiring it cut them, which set off an election and lost a
relayed answer in flight. A node with a new secret now has each link dialled again, and uses the old connection until the new one
is ready. The test also demands that retiring cuts no link, which failed before the change and passed 60 times of 60 after it.

## Keys only move forward
Every hand-out overwrites a node's key folder, so one stale copy undid a retirement on all nodes. Each node now keeps the keys and
tokens that it has run with in its data folder, and refuses a folder that goes back on them. Merging the two was rejected: the
node would run on files that say something else, and the auditors' copies would still lack the key that signed the newest heads.
