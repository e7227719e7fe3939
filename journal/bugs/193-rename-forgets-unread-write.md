# A restart after a rename forgot a write in a stalled device

## Found by
A model that was asked to break the first fixes.

## How it showed
The nodes were restarted with the controller renamed. A confirmed write was then undone by an older one.

## Cause
The chain's summary knows such a write only by its controller's name.

## Fix
A write that was logged under another list of controllers counts for every controller of its cell.

The summaries of older formats list no such writes, so the upgrade from 0.3.0 forgot one too. A chain that began in such a format now counts as having one for each controller,
until it has sent that controller a write. Each new line to it first has the device answer reads.

## Test
`a_restart_under_a_new_name_does_not_forget_an_unanswered_write`. The tests that open each release's data now check that reads come before the first write.
On real processes, a device that hung across an upgrade from 49e09ef ran 200 and then 100 on 373e9f8. With the fix it ran them in order, even after a second restart. That run was made before the wait got its limit.

## Cost
While the summary has such a write, each of the cell's controllers must answer the probe after a restart.
After the upgrade, one that ignores the probe takes no write for four timeouts. So a device that stays stalled for longer than that after the nodes' start can still run the old write last. See [bug 302](302-upgrade-shuts-write-only-device.md).

## Attempts
Asking for the reads only in the first run after the upgrade would have needed nothing in the summary, but a second restart would have forgotten the write again.
