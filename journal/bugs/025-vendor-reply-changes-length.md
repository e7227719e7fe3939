# A vendor's RTU reply lost a byte, or gained its CRC

## Found by
Several models that tested 49e09ef.

## How it showed
A reply whose CRC ended in zero, and whose last byte came alone, reached the station a byte short. Behind an adapter that adds a zero, every such reply had a byte of its CRC added.

## Cause
A vendor's reply ends where its CRC passes, and a frame passes again with each zero behind it. The two cases are the very same bytes.

## Fix
The line counts the zeros behind replies of a known length, and leaves off as many. It takes a reply without a layout as whole only after 20 ms without a byte.

## Test
`a_vendor_s_reply_passes_whole_and_without_padding_whatever_its_crc`, in `device-io/tests/line/model/odd_replies.rs`.

## Cost
20 ms for each RTU reply to a vendor's function, a diagnostic or function 43. A line that has never had a reply of a known length still assumes no padding.

## Attempts
None failed.
