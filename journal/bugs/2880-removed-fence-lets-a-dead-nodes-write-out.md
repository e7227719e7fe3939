# 2880: a removed fence lets a dead node's write out

## Found by
A model that tested [the polite client](../a-polite-client.md) on real nodes, before the release.

## How it showed
The leader's cable to the controllers was cut under a write, and the leader was killed. An operator ran `qgate fence remove` 1.2 s later, and the cut ended.
Without a source address, the write arrived 1.6 s late and behind newer ones, in 3 of 3 tries. Before the polite client, it did so in none of 3.

## Cause
A kill used to reset the socket. Now the kernel keeps it for some seconds, and only the fence holds its bytes back.

## Fix
`qgate fence remove` asks the kernel for ownerless sockets that have bytes to send, and refuses while one has a mark of the fence.
A linger of zero around each write would also do, but costs every write two calls. Other software that removes the filter in those seconds is not stopped, just as when a node is paused.

## Test
`the_fence_stays_until_the_kernel_has_given_up_a_dead_node_s_write`, in the fence's tests.

## Cost
The command can fail for about 5 s longer than the controller's timeout, and needs a kernel with `inet_diag`.
