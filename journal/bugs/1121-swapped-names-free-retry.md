# 1121: a retry ran again after two controllers exchanged their names

## Found by
A model that tested commit 093ef182 on real processes, and had written none of it.

## How it showed
A `run_once` command went unanswered, a revision swapped its controller's name with another's, and all nodes restarted. The retry ran, in 2 of 2 runs.

## Cause
The fix of [234](234-rename-forgets-resend.md) guessed what an old record's name had meant: from the names that the process had seen go, or else from the present list. After a restart only the second guess was left.

Reading that code showed three more faults of the kind. Equal names always counted as one device, so a frame for the name's new bearer could get the old one's answer. An unknown name could get a first answer too. And a dropped retry under a new name was refused with an exception, though its original may have run.

## Fix
One rule says whether two writes went to one device. The summary now keeps the layout of each unsettled write. Under one layout, names are compared. Otherwise each name is looked up in the list that its layout's digest stands for, if this process has had that list or one with the same names and addresses. If it hasn't, the devices may be the same: the frame gets silence, and never the first answer.

The summary's encoding is unchanged. Chains before format 5 have no unsettled writes, so their summaries are too.

## Test
`swapped_names_free_retry` in `tools/faults/cases`, `a_name_counts_only_under_a_layout_whose_names_are_known` and `a_frame_for_what_may_be_the_same_device_neither_runs_nor_gets_the_first_answer`.

## Cost
If a leader has restarted since a controller was renamed, removed or given another address, an unsettled write from before holds back its host's equal frames to any of the cell's controllers. That ends with its window, so within a minute.

## Attempts
- Trusting only the names that the process has seen go fails if it restarts between two changes.
- Trusting no name across a change needs no lists. But removing a dead controller would then stop an equal heartbeat to its neighbours, even without a restart.
- A layout's digest in each attempt would have cost 8 bytes a write, for something that seldom changes.

## Left
`check_not_outrun` still compares names. To pass it, a write must be held up for longer than its station's timeout, across both a rename and a change of leader, and still be within its deadline.
