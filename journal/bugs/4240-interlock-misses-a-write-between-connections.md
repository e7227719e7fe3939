# 4240: an interlock can miss an address's very first write, or a write between two connections

This is what is left of [bug 4033](4033-lot-starts-on-a-mixed-recipe.md). It is open, and is a stated assumption.

## Found by
The model that built the first interlock, and the one that built the prototype of its proofs.

## How it shows
A lot starts without a setpoint that its station has sent, and that no node has logged.

## Why no gate can prevent it
Each has two histories in which the nodes get the same packets.

| the lot is whole | the lot is mixed |
| --- | --- |
| A recipe doesn't use some address of the range. Its writer's idle connection is cut, and it sends the recipe on a new one. | The recipe begins to use that address, and the cut takes that very first write. |
| A station that connects for each write sends A, B and Start. | It sends A, can't connect for B, Start and the next A, and sends B and Start. |
| A panel once set a value, and a server has since overwritten it. The panel's idle connection is cut, and it starts on a new one. | The cut takes the panel's write of that value. |

To refuse the first, an interlock would have to need every address of its range, which a range with a gap never has. A setting for that would be a new feature. To refuse the second takes refusing every writer that closes, and the third every panel that has ever set a value.

## Test
`interlock_misses_a_very_first_write` is expected to fail. The simulator's checkers excuse the first two histories, and nothing more of a cell at level 8.

A later review showed the same for the first write after an interlock is added, if a reset on the way takes it. That is the case `reset_passes_a_new_interlock`. Refusing every new interlock's first start would close it, at the cost of one download, and wasn't tried.
