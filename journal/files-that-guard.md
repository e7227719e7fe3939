# A file that guards something is understood in full, or refused

## Problem
The readers of `station_ca` and of the tags took what they knew, and passed over the rest. What they passed over was a list of revocations (bugs 1343 and 1346) or every limit (1344).
Where a word had two meanings in the field, they took one (1358). In each case `apply` said that all nodes ran the change.

## Whose list is it?
These were weighed against the testers' files, and only the last was built.

| option | a name that is encoded anew | two authorities of one name | a list that nobody here has signed |
| --- | --- | --- | --- |
| Compare the names' bytes, as rustls-webpki does | Revokes nothing | Shuts one out | Revokes nothing, or shuts all out |
| Compare names as RFC 5280 says | Right | Revokes the other's serial numbers | The same |
| Go by the key that verifies the list | Right | Right | Refused |

The library can't go by keys, so it no longer gets the lists. A handshake now asks the same marks as a leader does, which leaves one check where there were two that could disagree.
A list's signature is checked once as the file is read, where each handshake used to check it.

Lists of one key are joined. That ended the rule of one list for each authority, and gave a cure for the next problem.

## An older list
| option | why, or why not |
| --- | --- |
| Demand a higher number | Two people with copies of `revoked.txt` make a list 3 that lacks list 2's entry. |
| Merge the earlier revocations into each revision | The file would no longer say what the nodes do. |
| Refuse a file that drops any revocation | Chosen. An authority that drops expired entries costs its operator one more list in the file. A hold can't be lifted. |

## What a stored revision means
A stricter reader would stop a node on a revision that 0.5.0 signed, as in bug 1377, and take the names from old records. So the strict checks are *doubts*.
They refuse a file that is about to be signed, or to be run unsigned. A signed list of tags keeps the meaning that the gate enforced on its day.
A signed `station_ca` with an unread part admits no certificate, since that part may revoke anyone, and the plain ports go on.

Reading a sorted or joined list rightly was considered, with each header starting a table of its own. But `Version,3` above `Name,Address` is then a tag, and sorting two joined lists puts rows under the wrong header. Both would be guesses.

## What is still taken on trust
Words between PEM sections are remarks, since OpenSSL and Windows write them. So the output of `openssl crl -text -noout` revokes nothing. `diff` names each serial number that a change revokes.

## What a tester found
At first a list that no listed key verified counted as unread too. But 0.5.0 took an issuing authority's list, and refused that authority's certificate, so no file suited both releases.
The upgrade shut every TLS station out, and the next `apply` forgot the revocations. Such a stored list now goes by its name, which costs each certificate a second mark of 8 bytes.
