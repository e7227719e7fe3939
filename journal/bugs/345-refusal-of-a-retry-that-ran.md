# 345: A retry gets exception 10 though its first try ran

## Found by
A model that read the code while it fixed bug 344.

## How it showed
With `on_drop = "exception"`, a station tried a slow write again on the same connection. The retry waited behind the first try, and was dropped. Its exception said that the command had never reached the device.

## Cause
Each frame on a healthy cell was refused by itself, though the station can't tell which try a reply is for.

## Fix
The tries of one frame on one connection get a refusal only once all of them have been dropped.

## Test
The case `retry_is_refused_though_it_ran` failed without the fix, and passes with it. `a_retry_is_refused_only_once_every_try_is` has the rule.

## Cost
After a write that got no reply, its identical repeats on that connection get silence in place of exception 10, until one is answered or the station sends something else.

## Attempts
The first one worked.
