# 550: a command that was acknowledged with exception 5 ran four times

## Found by
A model that had written none of the product, on commit ba558648, with a mock device and a mock station.

## How it showed
The device answered a write with exception 5 (acknowledge), and confirmed it 0.3 s later under the same id. The station read on after the exception, as NModbus does, and sent the frame again after its timeout.
Directly the command ran once. Through the gate it ran four times and was never confirmed, and `status` showed nothing.

## Cause
Every layer took a request to have one reply. The line discarded the second as a stray.

## Fix
The exception still ends the request. The connection, the leader's egress and the station's node each keep the way back for the last 64 such requests, and a further reply travels it as a *sequel*.
Polls are treated like writes. The gate may delay a sequel by no more than a first answer, so a station without ids can't take it for a later request's.

Without ids, a sequel is a reply that no request in flight has taken, and that fits the acknowledged one. The wait ends when the unit gets another request of the same function, since a copy of that one's answer would fit too.

## Test
`model/sequels.rs` in the line's tests, for all three framings, and the fault case `acknowledged_command_runs_again`.

## Cost
One look at the first two bytes of each answer in each of the three places.

## Attempts
We weighed two other designs, and built neither.

- **Keep the exception back, and pass on only the real answer.** That is a few lines, and the log would have the final word. But the specification has the client poll for the end of such a command, so a device may never send more.
  Its station would then wait for `timeout_ms`, give up and resend, which is the same bug for the other kind of device. The line would also serve nobody meanwhile.
- **Pass on both, and keep the write open until the second.** An open write holds its controller at a change of leader, and keeps its station's polls behind it. Those polls are how a client of the other kind waits.

So the log says "accepted, still working", and not how the command ended. A sequel is lost with the leader's connection, and the station's resend then runs, as it does when a direct connection breaks.
