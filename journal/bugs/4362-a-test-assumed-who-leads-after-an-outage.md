# 4362: A test assumed who leads after a controller's outage

## Found by
The test of [2882](2882-quick-second-move-ends-a-drives-connection.md), which began to fail after a merge. The test was wrong.

## How it showed
The leader stopped by plan, and the controller's connection was not carried.

## Cause
The test's one station wrote through node c. Node b used to lead after the outage, but now c took over 1 ms after the cable was back. A follower does that when its trial passes before the leader has connected again. We didn't find which change shifted that race.

So the test stopped the writer's own node, which closes the writer's connection. The device must see that loss, as `the_device_sees_the_loss_of_a_station_that_leaves_around_the_move` demands, and so its connection rightly ends.

## Fix
The test keeps its faults and their timing, and now runs with the writer at each node, for four seeds. The connection must last if the writer's node stays, and must end if that stops. The old case is among these 288.

## Test
With the fix for 2882 taken out, the new test fails in each of the four seeds.
