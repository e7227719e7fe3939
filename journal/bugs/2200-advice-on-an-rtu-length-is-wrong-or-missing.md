# 2200: the advice on an RTU request's length was wrong or missing

## Found by
A model that had written none of the code, with pymodbus as an RTU station, before 0.7.0 was released.

## How it showed
An echo test with four bytes of data lost its connection, and `status` said nothing. For function 43 it named an entry that `init` refuses, and for function 8 one that would also have covered the standard's diagnostics.
It named function 0 after three stray zeros, and kept its advice after an entry with a sub-function had been added.

## Cause
The advice knew only the function code, and a long echo test fails its CRC at the usual length.

## Fix
It names the fewest first bytes that no entry and no layout of the standard fits, or those of the echo test.

## Test
`a_request_of_unknown_length_is_refused_with_the_entry_that_it_needs`, and on real nodes `a_vendor_command_of_unknown_length_is_refused_and_status_names_the_setting`.
