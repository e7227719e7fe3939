# Record format 6: records that carry the evidence

## Problem
Many wrong answers of 0.5.0 had one cause: a reader or a new leader needed a fact that no record held, and guessed it.
A name's address, a cell's removal and a command's `run_once` lived only in some node's memory or files. Each format costs every verifier a change, so all of these get one.

## Options
These were weighed by reasoning. None costs measurable time, since all the new records but the write are rare.

| option | why, or why not |
| --- | --- |
| A note with agreed words for each fact | Format 3 did so for a removal's end, and format 5 for `pruned`. Every reader then parses prose, and a reworded message changes a meaning. |
| A list of tagged fields at the end of each record | A verifier would pass fields that it doesn't know, and so call a record understood that isn't. |
| A new layout for the old kinds | A body's hash is fixed, so readers would need both layouts under one kind. |
| **New kinds and codes beside the old ones** | Chosen. Old bytes keep their meaning, and an old reader refuses what it doesn't know. |

## Rules
- A body of format 1 to 5 decodes and encodes to the same bytes. A new field makes a new kind, or takes a flag that was refused before.
- The summary gains one part, after that of format 5. It is there from the chain's first record of format 6 on, so the summary of an older chain keeps its bytes, and sealed segments compare equal on old and new nodes.
  A field that is no longer needed is left empty from then on, and is not removed.
- Blocks keep the frame `F` and its columns. A rare record is stored whole, so it needs none.
- Where an older chain lacks a record, a reader says that the fact is unknown.
- A signed message whose content grows gets a new prefix, so that neither form can pass for the other.

The peer protocol and the write-ahead log go to 6 with it. Nodes of different versions refuse each other, as before.

## What it is to hold
A fact gets its record only with the fix that reads it. [The formats](../docs/reference/formats.md) list those that exist.

| fact | bugs | kinds |
| --- | --- | --- |
| What settles a write, which try a retry follows, and a refusal that is in doubt | 1302, 1370, 1331 | 24, 25 |
| The address that a controller's name stands for | 1310 | 26 |
| A cell's removal and return, and a passed connection's device | 1361, 1362 | 27, 28 |
| The id of a note or an order, and the order that begins a chain | 1336, 1330 | 29, 30 |

An export's first line stays unsigned, and no reader relies on what it leaves out (bug 1363). Revisions get a format of their own with several signatures (bug 1345).
