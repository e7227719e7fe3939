# Revision format 2: revocations that hold, and signers that every node can check

## The problem
Models that tested version 0.5.0 found eleven ways in which a revocation failed, or a node was stranded (bugs 1340 to 1342 and 1345). Three habits caused them.

- A command ended only what its key folder knew, and `apply` then merged all else into that folder as valid.
- Three pieces of code judged a signer, each from the revisions of one node or from none.
- `apply` wrote the key folder before any node had agreed.

## The rules
1. **The key folder is played on the newest revision, in a draft.** `Draft` is a temporary key folder without secrets. The real one changes only once a node has the revision, or with `--force`.
2. **A revocation names its owner.** `token revoke` and `key retire` add an entry to `edits`. If the newest revision has a credential of that owner which the command never saw, `apply` stops. Revisions list the entries' ids, so a copy of the folder doesn't play one twice.
3. **A signer ends with its `admin.token`.** That needs no entry, since there is only one such token.
4. **The key folder keeps every revision,** fetched from any node, and `Lineage` alone judges them. A revision is sound, ousted or unknown. An ousted one gives only its revocations, and all that it granted is ended.
5. **A revision proves its signer.** It bears a signature of every secret that its signer has, and travels with its steps: the parent of each signer's first revision. Offers, fetches and bundles all go through `Revision::check_line`.
6. **Any node may fetch from any other,** unless the revision is a trial in one hall.

## Options
| question | chosen | others, and why not |
| --- | --- | --- |
| What does a bundle hold? | The steps, one for each signer. | The whole line would be every revision in each of 1,140 bundles. Not built. |
| How does a node know a trial? | A signed flag, so the apply after `--hall` makes one more revision. | A mark on each node's disk would have to spread and be taken back, and bundles would lack it. Not built. |
| Does merging go away? | No. Keys and tokens are still sets that only grow, and are joined in memory. | With entries alone, a `.pub` that is copied in by hand, and the pending changes of a folder of 0.5.0, would be lost. |
| A revocation meets a grant that it never saw. | Stop, and ask for the command again. | Ending it was built first. A tester showed that a forgotten entry then ends a token that was made weeks later. |
| Two rivals oust each other. | The key folder's own side wins, then what the nodes run, then what it has only seen. | Voiding both was built first, and locked both holders of a shared signer out of the whole plant. |
| A removed node's keys | They end if the name returns with another key. | Retiring them at the removal was built first. It voided the proofs that they had signed, and broke going back. |

## Wrong guesses
- The entries in `edits` first listed what to spare. The folder already says that: whatever still works there was kept on purpose, or made later.
- Steps were first meant to carry revocations to a node. A forger would leave those steps out, so only the node's own list counts.

## What is left
- The keys that an ousted revision gave to nodes stay listed as retired, since a node may have signed history with one. They verify history as any retired key does.
- Nobody can join two rivals who is an administrator on neither side, or on only one.
- A node that alone runs a rival, and gets a new secret before the join, can't start. This was reasoned, and not staged.

## The seeded test
`administrators::seeded` runs six real nodes in two halls for 30 steps. Four administrators, and copies of their folders, grant, revoke and replace, while halls are off and nodes lose their disks.
After each step it tries every token that was ever made on every running node, and reads which node keys each one honours. At the end one administrator must bring all nodes to one revision.

The program of 0.5.0 fails it with a stolen key that is still active. Seeds 0 to 31 passed before rule 2 took its last form, and seeds 0, 1 and 32 to 46 after. CI runs two.
Two early failures were the checker's own: it expected a new revision from revoking a token that was already revoked. The test kills nodes, and cuts no link.
