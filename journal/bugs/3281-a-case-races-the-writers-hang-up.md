# 3281: a case races the gate's hang-up

## Found by
CI, in which `controller_answers_a_lost_leader` once didn't show [bug 2807](2807-controller-answers-a-lost-leader.md). A model traced it.

## Cause
The case's first writer leaves, so the gate ends the controller's connection 250 ms later. If the cable wasn't pulled by then, no old connection was left to shut the next leader out.
A pause of 0.6 s in the case gave the same result. We infer that a busy machine made such a pause in CI.

## Fix
The case's controller has `commanded_by = []`, so its connection stays. The verdict is unchanged. With a pause of 3 s, the case now shows the bug, and its control doesn't.
