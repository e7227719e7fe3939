# Missing is not false

## Problem
`verify` gave three wrong verdicts. It passed an export whose old values or tags had been edited (bug 94). It called a folder tampered with if a copy had missed a file (126), and an export if its signers had since left the cell (433).
Each had a proof that no fix exists. The last two assumed that a deletion must give exit code 1, and the first that an export must carry what nobody has signed.

## The rule
`verify` passes only what signatures cover. It says `NOT INTACT` only if something that is there contradicts a checksum, a hash, a signature or another copy. Whatever is merely missing is `NOT PROVED`.

| finding | before | now |
| --- | --- | --- |
| A segment, a part, a tail or a checkpoint is gone. | 1 | 2 |
| An export stops early, even inside a line. | 1 | 2 |
| Signatures are absent, or are those of strangers or of departed nodes. | 1 | 2 |
| An open log ends before the heads, or before its next file begins. | 1, or 2 in one narrow case | 2 |
| A folder without an open log ends before its heads, or folders end before what a witness saw them sign. | 1 | 1 |
| A hash, a checksum or a signature fails. | 1 | 1 |

The special case for copies of a running node went, with the three functions that served it. A forger who strips the signatures now gets 2 instead of 1, so scripts must take both for an alarm.
A sealed segment that is cut short still gives 1, since its index is at its end, and a cut one looks like a changed one. A copy is read only up to its first gap, so a rewrite behind that shows only against another copy.

We then copied a busy node's folder 17 times, by `cp`, by a slow `rsync`, and file by file in a random order. Three copies passed, 14 were `NOT PROVED`, and none was `NOT INTACT`.
The first run of that found a real fault instead: the reader of tails didn't know the blocks of format 5. No test had seen it, since the synthetic chains are of format 1.

## What an export carries
| option | verdict |
| --- | --- |
| Mark tags and old values as unsigned, as 0.4.0 did | The file still passed with a false value in it. |
| Have the exporting node sign them | An export from a folder has no key. |
| Leave them out | Chosen. The reader brings the tags, and the first write to each address shows `?`. |

Older exports still pass, and their unsigned fields are ignored and named. Failing them would have broken every batch record that a plant has filed. In the new format, any unknown field fails the file, so nobody can add one for a human eye.

## An export's range
An export runs on to its outcomes and signatures, so a search of one batch showed the next batch's writes as its own. It now states the range that it was made for.
But nobody signs that range, and our first plan would have let an editor hide signed writes by narrowing it. So the search counts what the range hides, and says how to see it.
