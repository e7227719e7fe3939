# 1645: a test of `status` needs a quiet machine

## Found by
A model that ran the tests on a busy machine.

## How it showed
`each_kind_of_trouble_is_named` once found its nodes silent.

## Cause
The admin port runs at nice 10, and `status` gives a node 1.5 s. The test asked 57 fresh ports once each. On one core beside 24 busy loops, it failed with "no answer in time" after 6 s. The first failure's output wasn't seen, so that is the likely cause.

## Fix
The test waits until all three nodes have answered, and then makes the same checks. The product is right to call such a node silent.

## Test
The same test.

## Cost
None.

## Attempts
It first seemed to burn 15 s of CPU. That time belonged to the experiment's own busy loops, and the test takes 0.7 s.
