# 1304: a half close freed a resend

## Found by
Several models that tested 0.5.0 on real processes.

## How it showed
A station shut its sending side and waited. Its leader was killed as the controller ran the write, and its resend ran again.

## Cause
Any FIN within 100 ms gave the receipt `closed`, even to a write in doubt.

## Fix
A FIN earns nothing. A reset settles only a write that the device has answered.

## Test
`half_close_settles_nothing` in the simulator, and `a_reset_after_a_half_close_and_a_wait_settles_nothing`.

## Cost
A program that stays connected, writes and leaves without reading can't repeat that frame within the window.

## Attempts
The first version let any later reset count once the FIN had been early. See [bug 1302](1302-run-once-command-runs-twice.md).
