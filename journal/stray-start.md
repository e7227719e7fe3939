# A node that starts by mistake leaves its folder alone

## The problem
A model installed the next package on one node, and rebooted it. The node converted its folder although both peers refused it, and the old program then wouldn't start. [Levels](levels.md) cure that from 0.7.0 on, but 0.6.0 has none.

## Options
| option | verdict |
| --- | --- |
| A flag or a command that converts the folder | The upgrade gets one more step on each machine, and whoever puts the flag in the unit has the old danger back. |
| Run as usual, and write the old format until a peer is heard | The start writes the checkpoint, the stamp, the roster, the unpacked revision and the boot memo. Each would need a second path. |
| Wait until both peers run the new program | Two waiting nodes and one old one are an outage, and a machine that fails during the upgrade stops its hall. |
| Wait until each cell has two | Where nodes have cells with different peers, one could convert on the word of another that goes on waiting. |
| **Wait until any one peer speaks the new level** | Both see the same greeting, so both go on, and they are a majority. |

The waiting node reads its plant and keys as a command on its machine would, opens the peer port, and only greets.

## Evidence
With the real 0.6.0 in a retrofit, with and without a revision, the folder, the key folder and the boot memo kept every inode, size and time. 0.6.0 then started on it, and the manual's steps upgraded the cell. Writes stopped for 0.86 and 1.36 s, of which the wait for a peer was 0.26 s in the slower run.

## Cost
Two stray starts still convert. A waiting node has no admin port, so `status` calls it unreachable, and only its log and `systemctl status` say why. A node whose peers are both dead serves no polls until it gets its old program back. An empty folder doesn't wait, since a new plant has one too.
