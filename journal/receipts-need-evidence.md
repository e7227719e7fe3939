# Receipts need evidence, and answers stay on their connections

The times within which an answer earns a receipt were replaced in 0.7.0 by [one rule](receipts-and-spent-ids.md), and the question before a timeout by [a proof](a-line-never-guesses.md).

## The problem

Models that tested 0.5.0 had a command confirmed that never ran (bug 1301), and found a dozen ways to run one twice (1302 to 1305) or to call one dropped that had run (1306).
Each came from a rule that took the lack of bad news for proof. No fault was noticed, so the controller had timed out. The station closed soon, so it had not timed out. A connection had skipped ids, so its frame resent the last equal one.

No rule can show that a *program* had its answer: a retry after a late answer and a second press are the same packets at the same times. So the outcomes are ranked. A false confirmation is the worst, then a double run, then a new command that gets silence.

## The rules

| rule | what it replaced |
| --- | --- |
| An answer never crosses connections. The session itself answers a resend on a connection that has counted 256 ids. | The leader's verdict `Replay`, its message and `is_sure` |
| Only a leader's verdict gives exception 10, and only once the write's time is up. | `is_surely_new`, and the exemption of counting stations from early drops |
| A FIN earns no receipt, a reset only for an answered write, and a timeout only if the device's TCP answered a question just before it. | `Wait` in the session |
| Equal frames on different connections take turns. | `came_together`, both `Calm` messages and `hasty_at` |
| At `run_once`, a receipt frees only frames that came after its write was logged, and only an answer within 300 ms earns one. | A lead of 100 ms, and the excuse for the device's time |

## The options

A reviewing model built the first five rules as a prototype, and measured the options of this table on debug builds.

| option | result |
| --- | --- |
| Ask for the receipt first, and replay if none will come | It mends the healthy cell, but a receipt that died with its node still confirms the next equal command. Rejected by reasoning. |
| A fixed gap between equal `run_once` commands | It stopped all five staged retries. At 10 s, all ten ordinary stations lost commands. Rejected. |
| Only acknowledgements count | Linux ignores what a reset acknowledges, so a job that closes by reset would get one command in each window. Taken in part. |
| No exemption for equal frames within 100 ms, on one connection too | Pipelines lost commands, and eight dropped writes in 2,000 seeds took a later frame's confirmation. Taken across connections only. |
| Close after each silent write | It held back 12% more new commands, and broke two cases' stations. Rejected. |
| Repeat a refusal for the same id and bytes | It gave a short counter a false exception 10. The gate now closes instead, and only if the refusal may have crossed the write (bug 503). |

The prototype deleted all of `Wait`, and three of 5,000 seeds then gave a young write `closed` for the reset with which its pipeline gave up an older request.
So the session still counts the frames that lack a reply. They spoil a reset unless the station sat each out for 300 ms, and at `run_once` they always do.

## What it costs

With the prototype, 5,000 seeds of `--repeats` held back 14,773 new commands of about 310,000, against 9,264 before. The finished rules held back 88,296 beside 1,202,468 that ran, in 20,000 seeds, by a count that also takes in commands whose retry was the one held back.
Ten kinds of ordinary station lose nothing on a healthy cell, apart from a slow device's or a UDP station's repeats at `run_once` addresses. The cost in CPU was not measured.

## Wrong guesses

- The prototype compared two arrivals to find a write that its retry had overtaken. A relayed arrival is dated as early as it can have been, so a retry through another node could seem the older. The judge now compares with the moment at which the leader logged the settled write.
- A new leader first logged as `duplicate` each `run_once` write that had come before its election and had an equal record in the log. Three of 600 seeds showed that this record may itself have been dropped. Such a write is now dropped as `held`, in silence.
- The first test for a pipeline asked whether *any* earlier frame lacked a reply, so two quick polls after one timeout made a station a pipeline for good.
