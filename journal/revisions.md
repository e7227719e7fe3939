# Changing 1,140 machines with one command

## The problem
A model that tried 0.4.0 as a new user needed a home-made loop for one new rule: `init`, `bundle`, a copy and a reload for each machine.
At 1,140 nodes the bundles were 1.3 million files and 5.4 GiB. A hall that the loop missed went on admitting a laptop that had been shut out, and nothing said who had changed what.

## What a revision is
It is the bundle without its secrets, signed. A node unpacks it into its data folder, and reads the plant from there as it would from `/etc/qgate`.

| option | verdict |
| --- | --- |
| Keep the configuration in the cells' chains | 380 copies of 600 kB for each change, and a node could not learn its peers' keys from a chain that needs those keys. |
| One more replicated log for the whole plant | It would order all changes, but some three machines would be master of the plant, and no change could be made without them. |
| Have `apply` overwrite `/etc/qgate` | The service may not write there, several files can't be replaced at once, and a peer's copy would prove nothing. |
| Sign only the difference | Smaller, but a node that missed one needs them all, and a new node needs the whole anyway. |
| Sign all the files, and keep them in memory | Every reader of the key folder, such as search and export, would need a second way to read it. |
| Sign all the files, and unpack them (kept) | Those readers don't change. Only the signed file is flushed, and the folder is made again at each start. |

The header was JSON at first. That gave every crate that reads a plant file `serde_json`'s comparisons, which broke type inference in others' tests. It is TOML now.

## Who may sign
Deriving the key from `admin.token` would have needed no new secret. But commands show that token to every node, so any one machine could then sign for all.
An administrator's secret is therefore hashed in two ways: one result is shown to nodes, and the other is the signing key.

A node could have trusted whichever key came with the first `apply`, on the strength of the admin token. A node that was down for that would then have to trust a
peer's word. So the key travels in the bundles, and a plant from 0.4.0 must hand those out once more.

The revision that replaces an administrator's key must be signed by the old one, and brought with the old token. So `admin.signer` keeps its earlier secrets,
and the client shows a node one after another.

## One rule for taking a revision
A node takes a revision if it *follows* the one that the node runs, and an administrator of the one that it runs has signed it.

My first design followed the parent's hash alone. It needed three more mechanisms. A node had to keep revisions that it couldn't run, as stepping stones, and so needed a
note of which one to start on. A machine with an old bundle could be stranded, if its peers had been replaced and lacked the revisions in between. And nothing could
join two children of one parent. Listing every ancestor in the header ends all three, for 20 bytes a revision: a node skips straight to the newest.
It walks through those in between only if it doesn't know the newest one's signer.

That leaves one hole, which no design without a quorum closes. An administrator who has been revoked can still sign for a node that has yet to hear of it.
The result is a rival, which `status` reports.

## Two administrators at once
Cells share no log, so nothing can order two changes for the whole plant. Each `apply` offers its revision to one node first, the first by name that answers. Two who
reach the same nodes meet there, and one is turned away with nothing changed. Two who reach different nodes make rivals, and the next revision must name both.

A second administrator's files are usually older than the plant. Merging plant files is for a person, so `apply` stops and asks for `--after`. Keys and tokens only grow,
so they are merged without asking, but only from a revision that a line of known administrators leads to. Otherwise one machine could invent a revision, and have the
next honest administrator sign its key in.

## What failed in the tests
- Retiring a node's key before it had its new secret passed the rehearsal, because the command no longer trusted that node enough to ask it. A node that proves an unknown key now stops `apply`.
- A hall that had slept through a change of administrator refused the rehearsal, and so vetoed every later revision. Nodes that don't know the signer are left out of it.
- The admin port closed every connection whenever any token changed, including the one that had brought the change. It now closes those whose own token has ended.

## Settings that need a restart
A reload refuses a file with another `deadline_ms`. Had a revision done so, it would have blocked every later revocation until all 1,140 nodes had restarted.
So a node runs such a revision with its old values for those few settings, and says that it awaits a restart.

## Fetching
Peers already tell each other a fingerprint when a link comes up, and now it is the revision's hash. A node that hears another asks that peer's admin port, where the
routes for `qgate revisions` already are. A node asks only peers with which it shares a cell. Asking any node would also mend a cell whose three nodes all missed a change,
but `--hall` could then hold nothing back.

## A revision that a node skips
A node that can't run a revision, as when one of its ports is in use, still follows a chain that names it. It then went straight to the next, and its folder lacked the one in between.
A search needs that one for the tags and limits of its records.

| option | verdict |
| --- | --- |
| Store each revision as it is offered | A node starts on the newest that it has, so it would fail to start on the one that it had refused. |
| Store it apart, and note which one to start on | That is the second mechanism which listing the ancestors had ended. |
| Keep the last 8 authentic offers in memory, and store those that the next revision follows (kept) | Nothing new on disk, and at 70 kB each the bound hardly matters. |

A restart in between forgets them, and so does a ninth refusal in a row. The node's peers still have them.

## Figures
`crates/qgate/examples/apply_at_scale.rs` applies one new rule after another under load. These runs used an optimised debug build, on 32 cores that other work shared.

| plant | data on | each `apply` | writes lost |
| --- | --- | --- | --- |
| 3 nodes, 42 cells, 2,800 writes a second, 50 ms deadline; two runs of 20 revisions | memory | 0.4 to 0.6 s | 0 of 83,888 |
| 300 nodes, 100 cells, 1,000 writes a second, 3 s deadline; 5 revisions, before the chains had their record | memory | 4.2 to 6.7 s | 0 of 39,714 |
| The same with the record, at a load average of 48 before the run | disk | 5.9 to 8.4 s | 0 of 39,714 |

In the last run the machine was so full that writes took up to 1.8 s, and 2,327 got no answer. The time is the nodes' own: each parses and checks the whole plant twice,
once for the rehearsal. With a file of 1,140 nodes that took one node about 0.65 s of CPU, which separate machines spend side by side.

### Making it cheaper
A later run of the 300 nodes, on 22 cores that several compilers shared, took 8.8 to 14.9 s for each `apply`. The gate dropped nothing, but the load generator ran up to 1.8 s late,
and left 128 writes unsent for want of a connection. A profile of one node showed where its 0.19 s of CPU for each revision went. The shares overlap, and I measured the changes only together.

| work | share | change |
| --- | --- | --- |
| Reading the revision, for the rehearsal and then again | 62% | The node keeps the rehearsal's result while its setup stays the same. |
| Writing the plant out, for fingerprints | 23% | Each controller was written four times, and now is once. |
| Checking every node's key to find one node's | 6% | Only that node's lines are read. |

That left 0.10 s. I didn't lower the supervisor's priority, since a revocation would then be slowest on a flooded node. These runs had ten cores to themselves, data in memory, and no link-time optimisation.

| 300 nodes, 5 revisions | each `apply` | the nodes' CPU | writes lost | unanswered |
| --- | --- | --- | --- | --- |
| Before | 5.7 to 7.8 s | 325 s | 0 of 39,714 | 2 |
| After | 4.1 to 4.6 s | 247 s | 0 of 39,714 | 0 |

### Each command, on a plant that nothing was tuned on
The plant had 380 cells of four controllers, imported from a list, with 7,600 bounded tags and no load. Its 300 nodes ran with their data in memory, on 24 cores at a low priority, while other work held the load average
between 60 and 180. The small plant had two cells on six nodes. Each figure is one run of the packaged program, in seconds.

| command or page | small | 300 nodes |
| --- | --- | --- |
| `import`, `tags`, `init --check`, `targets`, `token` | 0.01 | 0.04 to 0.16 |
| `bundle`, for all nodes | 0.01 | 0.35 |
| `init` on the running plant | 0.10 | 0.7 to 1.8 |
| `status`, `trust`, `revisions` | 0.1 | 0.5 to 0.9 |
| `diff`, `draft-rules`, `doctor` | 0.05 to 0.2 | 1.0 to 2.4 |
| `release`, and its undoing | 0.1 to 0.3 | 1.2 to 1.4 |
| `move` of one node | 0.7 | 2.0 |
| `apply` | 0.3 | 11.6 to 13.6 |
| The console's plant page, at first and then | 0.08, 0.01 | 0.46, 0.02 |
| Its cell page, and `/metrics` | up to 0.07 | up to 0.02 |

With 1,140 nodes and 45,600 tags, no command that needs only the files took over 1.9 s. Bundles then take 1.8 GB, since each has the tags.

`apply` was the worst, and its time is that of 300 nodes that share the cores. A profile of one showed 13% in reading back `rules.toml`, the node's own last plant file, twice for each revision. The node now remembers it.
The rest is spread over the plant file, the tags and the roster, none above a sixth, and I left it.

### Sizes
At 1,140 nodes a revision is 70 kB. All bundles together have 13,680 files and take 0.56 GiB, where they had 1.3 million and took 5.4 GiB.
