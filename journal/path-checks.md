# Knowing a follower's path without connecting

## The problem
Only the leader talks to the controllers. With both followers' cables out, `status` was green and `doctor` passed, and
after the leader stopped `status` still said "writable". A follower can't just connect, because many devices take one
connection and evict the old one for a new one.

## Options
They were weighed, and only the last was built.

| check | why or why not |
| --- | --- |
| Connect now and then | It evicts the leader on some devices. |
| A SYN to the Modbus port that is never completed | It tests the right port, but a small stack spends its one slot on the half-open connection. |
| ARP | Every device answers it, but it proves only the first hop. |
| Ping | It needs a raw socket or a sysctl, and two implementations for IPv4 and IPv6. |
| **A SYN to a closed port** | Chosen. It needs no privilege, and a TCP stack answers it without keeping state. |

Its weakness is a firewall that passes only port 502. So silence alone proves nothing. A path is cut if it has answered
before, or if another node's checks are answered. And if the leader gets Modbus answers while its own checks fail, the
checks are ignored for that controller. My first version of that last rule reported such a leader's path as open, which
would have made both followers look cut off. The check's result and the line's evidence are now separate fields.

Only Linux has been tried as the device.

## What it replaced
Followers used to dial a controller in turn once the leader had lost it. Placement now gets each node's own result,
and moves the lead away from a node without a path without waiting for a write to fail.

## What `status` promises
`writable` still means that a write can commit, with one addition: it is false if the leader has a path to none of the
controllers. A controller that refuses connections leaves it true, because scripts wait for it before they start their
devices. The exit code is stricter, and is 1 if any controller can't be written to.

## Blaming the controller for a pause
After a leader's pause, `status` said "the controller was busy". Writes that a sleeping node finds long expired were easy
to tell apart. The rest took two tries, counted in the simulator over eight pauses of 300 ms with an idle controller:

| rule | drops blamed on the controller, of 1,495 |
| --- | --- |
| It expired in the queue, and the node was awake | 52 |
| And it had half of its time left when it was appended (bfcf678) | 47 |
| And no hold ended within the last half of its time (be82f10) | 0 |

I had guessed that the first step would do. Most of those writes had waited out the new leader's hold, and expired in
the rush just after it. Real nodes could not show this, because the machine was so busy that the controller really was
slow at times: 216, 169 and 421 such drops for the release, the first rule and the second.
