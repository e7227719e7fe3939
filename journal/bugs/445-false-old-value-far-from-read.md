# 445: a search by register gave a false old value for function 23

## Found by
A model that had written none of the product, on real processes. The fix that finds such a command by its read had caused it.

## How it showed
A command read register 100 and wrote register 4200. `log --register 100 --changes` said `10 → 20`, though another write had left 999 there.

## Cause
A search by address follows only the writes within 2,040 addresses, since no write is longer. A command that matches by its read can write anywhere.

## Fix
An address outside that reach has an unknown old value.

## Test
`a_search_for_what_function_23_read_gives_no_false_old_value_far_from_that` fails without the fix and passes with it.

## Cost
Such a line shows `?`. A search by the written address has the value.

## Attempts
None failed.
