# What the code assumes about Modbus, Linux and its libraries

## Problem
The tests show that the code works on one kernel, with a few servers. They can't show that an
assumption holds elsewhere, or after a fault that no test makes. So the code that touches the outside
was read again without its reasoning to hand, and each assumption checked against a source or a trial.
Trials ran on Linux 7.3 with ext4.

## What was wrong

### A second flush doesn't repair a failed one
A history whose tail lacked its "synced" mark was flushed again when it was opened, and the log then
let go of those records. That is right after a crash, and wrong after a failed flush.

Trial: ext4 on a loop device whose backing store was full. The first `fdatasync` of 4 MiB failed. With
space freed and the file opened again, all 4 MiB could be read, and `fdatasync` **succeeded**. With the
page cache dropped, the read failed with `EIO`. A node restarted after a disk error could so have
held committed records in memory alone, until the scrub or a peer noticed.

The shared log was safe already, since each start copies it into a new checkpoint. The tail is now
written afresh too. Test: `records_whose_flush_may_have_failed_are_written_again`. It checks that the
file is replaced, and doesn't itself make a flush fail.

### An RTU frame can pass its CRC a byte early
A reply of unknown length counted as whole once it ended in its own CRC, which was thought to go wrong
once in 65,536 splits. But a zero byte leaves a zero remainder unchanged, so every frame whose CRC ends
in zero is also valid without that byte. Of the 65,536 one-word echo replies, 256 are. Behind a gateway
that passes bytes on singly, one such reply in 256 would have reached its station a byte short.

Replies to function 8 must now end on a word, and those to 43/14 on an object. The first attempt
trusted the count of objects. It was dropped because the specification's own two-part example gives the
total in both parts, as another Modbus library's tests point out. For vendor codes the risk remains.
Test: `a_public_rtu_reply_is_not_cut_short_where_its_crc_ends_in_zero`.

### A device doesn't free its slot the moment that we reset
Only a new leader probed a device that takes one or two connections. A leader that had reset its own
connection put the next write straight into a new one, which the device turned away, so the write ended
in doubt. `a_leader_whose_reset_was_lost_frees_the_slot_for_itself` showed it in 4 runs of 6 on a busy
machine. Every reset of our own is now followed by a probe, and the test then passed 24 runs of 24.
Probing after every close was rejected: a device that hangs up after each answer would never get a
write. Test: `no_write_is_risked_while_the_device_still_holds_a_connection_that_we_reset`.

### A lock can outlive its process
A node that was killed, waited for and started again was once refused as "already running". The boot
memo was locked through the descriptor that it was mapped from. A mapping keeps that lock, and a process
that is reading about the node in `/proc` keeps the mapping.

A first trial, with a reader of `status` on any core, showed nothing in 150 kills. With a reader of
`smaps_rollup` on the same core, the lock outlived `waitpid` in 187 of 200, and in none of 200 when it
was taken through a second descriptor, as it now is.
Test: `a_mapping_that_outlives_its_process_keeps_no_successor_out`.

### `cargo install --git` can reuse another commit's crates
With a shared target folder, CI's second install built new crates against an old one. It now cleans the
workspace's own crates first.

### The docs said too much about retransmission
- `TCP_RTO_MIN_US` refuses less than two ticks, so 8 ms fails where `HZ` is 100. The code copes.
- Without the fence, a node relies on TCP waiting 200 ms. A route or a sysctl can shorten that.

Both are now in [the fence's page](../docs/internals/fence.md).

### A socket on `::` need not take IPv4
It follows `net.ipv6.bindv6only` unless `IPV6_V6ONLY` is set. Trial: a node with an IPv6 `host` took an
IPv4 station with the default of 0, and refused it with 1.

## What held
| assumption | checked against |
| --- | --- |
| `TCP_RTO_MIN_US` is option 45 | The kernel patches that added it and its neighbour |
| `TCP_USER_TIMEOUT` ends a socket whose payload the fence drops, long before its mark wraps | Trial, now `a_socket_whose_payload_is_held_back_times_out`: with a limit of 1 s it took 1.2 to 1.4 s, whether the bytes had left once or never, and whether or not the far end kept sending |
| Functions 7, 11, 12, 17 and 43/14 can't smuggle a write | Trial with libmodbus 3.1.6, each followed by a read, at once and after the answer. It ran nothing that wasn't sent. After 11, 12 and 43/14 it discards a pipelined request, which costs a timeout |
| A client must present a key, and its signature is checked with that key | rustls 0.23.49: `client_auth_mandatory` is true by default, and `verify_tls13_signature_with_raw_key` |
| No TLS session is resumed past a retired key | rustls 0.23.49: `send_tls13_tickets` |
| `bind_device_by_index_v4` serves IPv6 too | socket2 0.6: it sets `SO_BINDTOIFINDEX` |
| `classify` has the usual limits on quantities: 2,000 and 1,968 bits; 125, 123 and 121 registers | `modbus.h` of libmodbus |
| A node's exit runs no exit handlers | signal-hook: `low_level::exit` calls `_exit` |
| A firewall's drop of the test packet isn't mistaken for a bypass | Trial, now `a_firewall_that_blocks_the_test_packet_stops_no_controller` |
| The unit's filter allows the program's system calls | `strace` of the demo against `systemd-analyze syscall-filter @system-service`. The demo loads no fence, and the unit allows `bpf` by name |

## Read, with no source or trial of its own
Nothing was found in these, but the only evidence is the existing tests.

- The filter's encoding, and what `SIOCOUTQ` and `SIOCOUTQNSD` count after a reset or a local drop.
- Receive timestamps of merged segments, which [arrival-time.md](arrival-time.md) measured.
- The order of write, flush, rename and folder flush in checkpoints, segments and keys, and the order
  of the boot memo's stores.
- The byte counts in `classify`.
- The web authority's name constraints. A constraint on a host name also admits the names below it.

Not tried at all: kernels before 7.3, file systems other than ext4, and the unit under a running systemd.

## Tests that failed only now and then
The suite was repeated on a busy machine, as root and on two cores without root.

| test | cause | cure |
| --- | --- | --- |
| `without_a_quorum_polls_go_on_and_connections_outlast_the_refusals`, once | Probably the test. It chose a follower, and 2 s after a start the lead moves to the preferred node. The failure came at 2.2 s, and 60 more runs didn't repeat it | It chooses among the last two nodes, and asserts what it did before |
| `cells_come_and_go_while_the_others_lose_no_write`, 2 runs in 72 | The product. A cell removed 5 ms after a write lost its outcome. Added again, it held the controller for that write, and dropped the next | A returning cell reads the boot memo. No failure in 150 runs |
| `a_long_pipeline_takes_effect_in_order_even_after_a_half_close`, once, and 16 of 16 on one crowded core | The test. It checks order, but needed 600 round trips in 360 ms, after which polls give way to writes by design | A deadline of 10 s, and a leader that stays. 16 of 16 pass on that core |

A cell that is removed for good can still end with its last writes `pending`.

## The rewritten key test
`a_key_is_replaced_with_no_write_lost_and_old_history_still_verifies` keeps every assertion of its first
form and adds one. Both forms pass 24 runs of 24. With the renewal of links taken out, the new form
fails 24 of 24 and the old one 2 of 24.
