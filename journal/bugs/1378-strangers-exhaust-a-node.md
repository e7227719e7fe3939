# 1378: idle connections stop a node, and stalled scrapes exhaust its memory

## Found by
A model that had written none of the product, on the released program.

## How it showed
Under a limit of 1,024 files, a host with no key made all three nodes exit. Sixty scrapes that read nothing took a large node past 768 MiB. Sixteen reports that waited for a hung archive shut out every search.

## Cause
The reserve of 512 files didn't count the 640 that strangers may hold. Only streamed answers had a limit on a stall. A search keeps its place until its thread returns.

## Fix
The reserve is now the sum of those ports' own bounds, and 192. Every admin connection has a `TCP_USER_TIMEOUT` of a minute, and unread answers are charged to 64 MiB. In the tester's script, 250 stalled scrapes then peaked at 285 MiB, and all five stalled connections were closed.

## Test
The case `idle_connections_take_all_files`, and `long_answers_are_refused_while_others_lie_unread`.

## Cost
Under a limit of 1,024, a node with TLS takes 185 stations in place of 505. A hung scraper can cost a sound one its long answers.

## Attempts
Sharing one rendered text among scrapers was weighed. It wouldn't bound callers that come a second apart, nor the other long answers.

## The hung archive
Queries that waited for a hung share kept all 16 of a node's places. Only 12 may now read the archive, and a further one is refused at once. The test is `a_hung_archive_holds_only_some_of_a_nodes_queries`. A thread that waits for the share still ends only when that answers.

The reserve of files had a twin in `qgate doctor`, which I had missed. A model found that the doctor passed a limit of 1,024 under which the upgraded node didn't start. Both now use `files_needed` (`doctor_passes_too_few_files`).
