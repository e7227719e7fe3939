# 4056: a dropped or rejected setpoint leaves no mark

It is open, and no fix has been tried.

## Found by
Models that had written none of the product, on real processes of 0.7.0.

## What is known
| how it showed | cause | a likely fix |
| --- | --- | --- |
| A cut-off node only counts its refusals beyond 1,024. `state` and `--changes` then say nothing, while a plain search has a note. | `Moment::gaps` lacks `Counted`, and `Pages::page` removes it for changes. | Note any count since the oldest value. |
| After all clocks step back, a rejected write has no mark. | `miss_at` goes by time, although a rejected write is in chain order. | Order rejected writes by index. |

An earlier check also saw `--follow` lack a `retry_of` that a later search had. That has no case.

## Test
`counted_drop_leaves_no_mark` is expected to fail.
