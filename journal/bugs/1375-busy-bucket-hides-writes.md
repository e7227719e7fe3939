# 1375: a busy bucket hid a tag's writes

## Found by
A model that had written none of the code, on real nodes of 0.5.0.

## How it showed
A store answered one listing with 503, and `log --tag` showed no write and exited with 0.

## Cause
The first of two readings dropped its errors, trusting the second to meet them too. Reading a revision took an error for its absence.

## Fix
Both pass their errors on. A chain also remembers any read that its storage failed, and a search, state or report then fails, since several of their steps pass over what they can't read.

## Test
`a_search_by_tag_is_whole_or_fails_whichever_request_its_bucket_refuses`
