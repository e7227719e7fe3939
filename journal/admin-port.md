# The admin port on a hostile network

## The problem

One port has four kinds of caller. keepalived's check has no key. Our commands carry a key that can
declare a node lost, so it must not be readable or repeatable by anyone on the plant network. Browsers
and Prometheus need the read-only key kept secret too, but they can't pin the raw Ed25519 keys that
nodes use among themselves. And a node is given only its own secret key.

## Options for browsers and Prometheus

None of these was measured; they were weighed.

| option | why not |
| --- | --- |
| Plain HTTP with the read-only key | That key reads every command in the plant, and would be sniffed. |
| A self-signed certificate made at each start | Users learn to click past the warning, and Prometheus needs `insecure_skip_verify`. |
| One authority for the plant, made by `init` | One more secret to guard and one more file per node, and a browser that imports it trusts its holder for every site. |
| **An authority per node, derived from the node's key** | Chosen. |

The derived authority needs no file, survives restarts and new disks, and carries a name constraint
for the node's host. `qgate trust` fetches it under the pinned key. The browser test imports it into
Chromium's store and runs with certificate checks on.

Callers are told apart by the first byte and then by ALPN. The admin key is refused outside the pinned
channel, even for reading, so that it never ends up saved in a browser. One weakness remains: keys
are bearer tokens, so a node that has been taken over learns any key that is sent to it.

For commands, a second version put the node's Ed25519 key in an X.509 certificate and pinned it as a
trust anchor. It was dropped before it ever ran, since the peers' raw-key verifier does the same job.

## Bounds

Refusing new connections when full would hand anyone a way to fail keepalived's check, and so to take
the floating addresses from a healthy node. So the address that holds the most connections loses its
oldest.

Callers share snapshots. A cache of 100 ms would have been simpler, but a script that writes and then
asks `status` would see the state from before its write. Instead a request waits for the next
snapshot, and snapshots are at least 100 ms apart.

HTTP runs at nice 10 rather than 19, for fear of starving the readiness check in a flood. That was not
measured. Searches run at 19.

## What counts as trouble

Counters since start-up can't tell a drop last month from one now, and `status` has no second sample
to compare with. So each node keeps ten minutes of two-second samples, which also feed the console's
plots. They are matched across nodes by age, so clocks don't matter. A node that is down takes its
share of the samples with it, and the cell's page says so.

The first look at 380 cells on a busy machine showed two mistakes:

- "Nodes can't hear each other" used the engine's 15 ms suspicion, and turned a healthy hall amber
  whenever a node was scheduled late. It now goes by the connection.
- A cell's page showed the whole plant's count of dropped writes.

## Figures

`qgate status` on 380 cells and 27 nodes, debug build, all on 8 busy cores, one run each: 0.21 s, and
1.61 s with one node paused.

## What a watched console costs
A console's node asks every other node for its report. On 380 cells and 27 nodes with 4,000 writes a second, release
build, a busy shared machine, one run of ten refreshes each, the admin threads of that node took:

| step | CPU for each refresh |
| --- | --- |
| Before | 79 ms |
| The plant file's fingerprint is taken once for each reload, not for each refresh (90d6ebf) | 46 ms, which by then included counting writes from the chains |

What is left is flat in a profile, and is mostly reading 1.9 MB of JSON. A binary format would need a second route
for mixed versions. Instead the gap between surveys grows by 6 ms for each cell, so 380 cells are surveyed every 2.3 s,
which is the width of a sample anyway. I expected 2% of a core, and measured 4.7% with a refresh every second. Of those 47 ms,
27 are the thread that surveys and answers, and 20 are the threads that count writes from the chains, which cost about 5 in
the earlier run. The machine's load differed between the runs, so the gain of this step is not well measured.

My first comparison showed no gain at all, 69 against 67 ms. It averaged four refreshes, and the first of them pays
about 100 ms for 26 TLS handshakes.

A scrape of a node with 42 cells takes 4.3 ms for 230 kB, and a report 1.6 ms for 70 kB. Both were left alone. The share
of the event loop hid a real fault, though: it scanned every port for every controller, which is 2.8 million steps
on a node with 420 cells, every two seconds. It now makes one pass.

On the same plant, nearly idle, `status` took 0.19 to 0.28 s and `doctor` 0.5 to 0.9 s for 1,576 checks (six runs each).

## The connection pool
hyper-util's client replaced the hand-written pool. A node's name is the host in the URI, and a connector turns it into
an address and a pinned key. One retry stays ours, because hyper retries only a request that it has not begun to write,
and a blocking client whose runtime sleeps between calls learns of a closed connection only by writing to it.
