# 435: a search of a node's own copy knew no tags

## Found by
A model that had written none of the product, on real processes.

## How it showed
`GET /audit/log` refused `tag=NAME`, and its lines had no `tags`. The same node answered that query on `/api/log`.

## Cause
The two routes each built their own search, and only one loaded the tags.

## Fix
They share one function.

## Test
`the_read_token_searches_a_nodes_own_copy_by_tag` fails without the fix and passes with it.

## Cost
None.

## Attempts
None failed.
