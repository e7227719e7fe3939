# One library for each job, and no code for old peers

## Two HTTP clients
The admin port and its client use `hyper`, and the archive and the feed used `ureq`. So the program had two implementations of HTTP to keep patched.

| option | verdict |
| --- | --- |
| `ureq` for the admin client too | It asks a thousand nodes at once, partly from inside the admin port's own runtime. That would take a thread for each. |
| Bare `hyper` for buckets and feeds | We would write the runtime, the timeouts, proxies and the machine's authorities ourselves. |
| `reqwest`, which is those things on top of the `hyper` that we have | Chosen. Four crates left and four thin ones came, and our own code stayed the same size. |

`hyper` doesn't wait for `100 Continue`, which had let a store refuse an upload before its body. A store that has the object already may therefore reset the connection, so a failed upload now asks whether the object is there.
`reqwest` also refuses to start on a machine with no authorities, even for plain HTTP, and puts the signed URL into its errors. `audit/src/http.rs` deals with both.

## `nix` beside `rustix`
We meant to keep one, and kept both. About 40 files use `rustix`, and `tempfile` would bring it along in any case. `nix` serves four things that `rustix` lacks: a packet's time of arrival,
TCP's newest options, another thread's CPU clock and the list of interfaces. Each would become unsafe code of our own, two of them in a crate that has none. So use `rustix`, and `nix` only where that has no call.

## Old peers
Nodes of different releases refuse each other, but the commands still had branches for running nodes of 0.3.0. They sniffed versions, and one retried on the text of an error.
Bugs 447 and 472 lived in those branches, and ended with them. The commands serve running nodes of 0.4.0 and later, which is what an upgrade needs.

Everything that opens stored data stays. That includes the three settings that the plant file ignores, since the manual of 0.4.0 promises that such a file loads.
We also left the three migrations of old folders where they are. Each runs at the moment when its part of the folder is opened, so one step at the start would have to open every history twice.
