# Five kinds of device worked directly and not through the gate

## Found by
A model that tested 49e09ef.

## How it showed
Each got no answers, and no setting that `status` named helped:

1. A meter whose RTU reply is longer than the request asks for.
2. A device that confirms each write with address 0.
3. A device that ignores large transaction ids.
4. A device that confirms its new unit id under that id.
5. A device that answers no reads, and closes idle connections after 200 ms.

## Cause
The first two failed the test of a reply's shape. The third was called hung, which hid its diagnosis. The fourth's reply was taken for noise. The fifth was taken to turn connections away.

## Fix
- A reply of the wrong size or address passes if no better one has come by the timeout, and at once when the unit does the same again. `status` then names `enron = true`.
- A hung controller's problem includes the diagnosis, which names `fixed_transaction` for a device that has never answered.
- A write of one register may be confirmed by the unit whose id is the value written.
- Without reads, a connection that has lasted 100 ms counts as accepted, and `status` names `idle_close_ms`.

## Test
The last tests of `device-io/tests/line/model/odd_replies.rs`, and those of `ignored.rs` beside it.

## Cost
Each kind of odd reply takes `timeout_ms` the first time on each node.

## Attempts
A device that serves one request on each connection still loses up to three while the line learns that, and none with the `reuse_connections = false` that `status` names. Avoiding the first loss would take a probe before every healthy device's second request.
