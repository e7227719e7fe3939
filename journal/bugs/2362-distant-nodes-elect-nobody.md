# 2362: distant nodes often elect no leader

## Found by
A model that [read the changed tests](../second-reading-of-changed-tests.md). A test searched 32 seeds for one in which node a led, and skipped the rest.

## How it showed
The simulated links take 60 ms. The plant has the default deadline, and its line without ids has one of 400 ms. In 9 of 24 seeds the cell took no writes in its first 30 s, and had no leader then.
Nine of the other 15 answered all of ten requests through their leader. Six, whose first leader was node b, answered 2 to 8.

## Cause
It is no regression: 0.6.0 took no write in 13 of the test's 32 seeds.
By reading, elections go by the plant's deadline, and a controller's own doesn't lengthen them. A candidate waits 20 ms at first, where a round trip takes 120. We didn't trace why doubling that wait fails to end it.

## Fix
None. Keep a cell's nodes close together.

## Test
`distant_nodes_elect_a_leader` is an expected failure over 32 seeds. The test of that line's service has its fixed seed again. No test covers the requests that were lost under node b.
