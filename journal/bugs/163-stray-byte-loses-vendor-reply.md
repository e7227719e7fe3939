# One stray byte lost every RTU reply without a layout

## Found by
A model that was asked to break the first fixes.

## How it showed
An adapter added 0xFF behind each reply, and no diagnostic or vendor's command got an answer.

## Cause
Only zeros were allowed behind such a reply.

## Fix
Up to two bytes of noise may follow it too.

## Test
`a_stray_byte_behind_a_reply_without_a_layout_is_left_off`.

## Cost
A reply that pauses for over 20 ms in its middle passes for whole by chance three times in 65,536, and no longer once.

## Attempts
None failed.
