# 1351: `draft-rules` gives back an ended right, misses a second role, and refuses what it saw

## Found by
A model that had written none of the product, on the released program.

## How it showed
A laptop got a contractor's ended right for good. A historian beside a screen on one host was never learned. Two tags named `setpoint` got the first one's bounds.

## Cause
A copied limit also grants. Readers were noted by host, and drafted by role. Bounds were worded by a tag's name.

## Fix
The limit of a station that ends sooner is copied only for what the draft itself allows. Readers are noted by role or host, as they are drafted. A name that several tags share gets no bounds.

## Test
`a_draft_gives_back_no_right_that_has_ended`, `rules_are_drafted_for_each_role_that_reads_from_one_host` and `a_tight_draft_allows_what_it_saw_of_two_tags_with_one_name`.

## Cost
A tight draft leaves tags with a shared name unbounded.

## Attempts
The tester's sketch copied a limit wherever it overlapped the draft. That still gives back the rest of a longer range, so the copy is cut to the overlap.
