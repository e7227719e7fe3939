# 1020: the black box misjudged when its own faults began and ended

## Found by
CI's safety step, once, while the linters ran. `no_quorum_no_writes` counted 46, 50 and 54 writes in three cells while `b` and `c` were thought
to be away, and `one_chain` found `b`'s copy one line longer. That run's data was deleted, so a model that wrote none of qgate reproduced each symptom.

## Causes
All five are in the harness. In no reproduction did a write pass without a quorum, or a chain fork.

| symptom | cause | evidence |
| --- | --- | --- |
| Writes without a quorum | `SIGSTOP` goes to one thread, here the idle main one, and the others run on until that has had a core. The keeper noted the pause when `kill` returned. | With two of six cores stolen, a stop took up to 336 ms. With `b`'s main thread held on a stolen core, stops of 221, 142 and 232 ms gave 58, 14 and 59 such writes in one cell, and five stops of up to 43 ms gave none. |
| The same | Something else ended the pause. | Four runs in the background failed at once, with 1 to 210 writes a cell, just as the shell that had started them ended. Each paused node logged a reload and answered its stations, so it had got `SIGHUP` and `SIGCONT`. |
| A copy is one line longer | The nodes are killed one after the other, so the last two elect a leader. It logged a receipt again that a returning node had copied from its peers without reading it. The format allows that. | It showed in 1 of 12 runs with the kills 0.3 to 0.9 s apart. Record 33773 repeated the receipt in record 30913, right after the term in 33772. |
| Frames without a record | A killed node took 3 s to exit, and the kill was dated at the exit. Its last writes then seemed to have had time to be logged. | 1 of 4 runs under `tools/stress.py`. The same record passes with the kill dated at its signal. |
| `declare-lost` fails | After a stall a survivor takes the other for silent too, and the command refuses. | 2 of 4 runs beside stalls of up to 600 ms. |

We can't tell which of the first two struck CI. Its counts fit a stop that took about 200 ms.

## Wrong guesses
- Stalling all cores together never showed the first cause in four runs, since the event loops then stop with the main thread. The load must be uneven.
- For the second, we suspected the slow stop, and then a step of the clock. The stations' records showed the writes at the end of the pause, and times that never went back.
- For the third, we expected a lapse. Kills that were 2 or 3 s apart gave only terms in five runs.

## Fix
- A pause counts from when `waitid` reports it, and a run fails with `woken` if anything else ends it.
- A stop has two times. Checks that accuse count from the exit, and those that excuse from the signal.
- Only after a term that follows the last write may one copy have a receipt that another lacks. Any other extra record still fails, and so does a copy that isn't a prefix.
- The keeper repeats a refused declaration for 3 s. The last try must succeed, and outside `--safety-only` so must the first.

With the main thread held as above, stops then took up to 241 ms and every check passed. `selftest.py` has a failing and a passing case for each change.
