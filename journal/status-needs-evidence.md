# `status` passes only on evidence

`status` used to look for known kinds of outage, and passed when it found none. So it passed whenever it couldn't look: when the
leader lacked a controller, didn't answer, or waited for an address that no check covered.

Now `Views::delivery` gives each controller one of four verdicts, and only `Works` passes. That takes the leader's own word that it can commit,
and that nothing holds back this controller's writes. Every running node must also have the controller at the plant file's address and port.

| choice | why |
| --- | --- |
| A leader that doesn't answer gives exit code 1 | Its followers know that the cell commits, but nothing of its controllers. |
| A node that is down still passes | It is listed, and the other two serve. A node that runs and drops a controller's writes would be found by nobody. |
| The source address is judged by where writes must come from, not by its holder | A cell that has never used the address writes without it. |
| The command looks twice before it blames a controller | The three answers are not of one instant, so a handover can look like an outage. A failure takes 300 ms longer to report. |

An idle controller that hangs, and an idle disk that stalls, are still found only once they are asked.
