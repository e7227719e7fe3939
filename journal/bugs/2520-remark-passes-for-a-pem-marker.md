# 2520: a remark in `station_ca` passes for a PEM marker

## Found by
A model that staged cases from public reports against 0.6.0.

## How it showed
`init` refused a file with OpenSSL's own line `subject=CN = BACKEND CA`.

## Cause
So that no list of revocations goes unread, any line with "BEGIN " or "END " counted as a damaged marker.

## Fix
The word must follow a dash of any kind that doesn't join it to another word. A section that has lost its markers altogether is still found by its body.

## Test
`a_list_that_would_be_passed_over_is_refused` has such remarks.
