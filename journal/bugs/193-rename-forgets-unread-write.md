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

A device that ignores reads must not be shut out for that, which was [bug 302](302-upgrade-shuts-write-only-device.md). But its task still reads its sockets, and that of a stalled device does not.
So after four probes in vain the line ends its half of the connection. A close by the device counts like an answer, and the line repeats that for each read that is owed. Without a close it goes back to probing. No length of time ends the demand.

## Test
`a_restart_under_a_new_name_does_not_forget_an_unanswered_write`. The tests that open each release's data now check that reads come before the first write.
On real processes, a device that hung across an upgrade from 49e09ef ran 200 and then 100 on 373e9f8. With the fix it ran them in order, even after a second restart. 
`a_device_that_is_stalled_from_the_upgrade_on_gets_no_write_until_it_reads_again` fails with a wait that has a limit, and passes now. Its device used to read and ignore requests, which is no stall.
`a_device_that_ignores_the_probe_shows_by_closing_that_it_reads` runs on the kernel's sockets.
A second model read the replaced test and found it as strict, since the write may not even leave the queue. It did not plant the bug again.

## Cost
While the summary has such a write, each of the cell's controllers must answer the probe after a restart.
After the upgrade, one that ignores the probe takes no write for four timeouts. If no station polls it either, and it never closes a connection or admits only the source address, it needs `probe` or `answers_reads = false`.
A close proves nothing if a firewall, or a TCP stack that runs apart from the task, makes it. That is the limit of an answer from a cache too.

## Attempts
Asking for the reads only in the first run after the upgrade would have needed nothing in the summary, but a second restart would have forgotten the write again.
Ending the demand after four unanswered probes let a longer stall reorder the writes.
The end that closes first is left in `TIME_WAIT`, which would bar the cell's shared port for a minute if the device has no TCP timestamps. So these connections come from the node's own address.
