# 4077: `systemctl start` never returns in a restore

It is open, and no fix has been tried.

## Found by
Models that had written none of the product, on real processes of 0.7.0.

## What is known
| how it showed | cause | a likely fix |
| --- | --- | --- |
| Each start waits for the `accept-loss` that the manual puts after it. Its status says that it needs the other nodes, which are running. | The unit has `Type=notify` and no time limit. | Name `accept-loss` in the status, and put `--no-block` in the manual. |
| An abstract `NOTIFY_SOCKET` is never told of readiness. Today's systemd gives a path. | We suppose that `sd-notify` takes `@` for a path. | Handle that prefix. |

## Test
`start_after_a_restore_never_ends` is expected to fail.
