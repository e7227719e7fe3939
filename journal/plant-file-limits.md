# Limits on the plant file

## The problem
A reload with a 26 MB file aborted a node under a 512 MiB cap. One with 25,000 cells was refused only after it had made
18,000 folders.

## What was tried
| limit | the worst file that got as far as the parser | the node's peak memory |
| --- | --- | --- |
| 4 MiB, and counts of cells and so on | `cell = [{},{},...]`, or lines of dotted keys | 946 MB and 1,178 MB |
| Also 300,000 items, counted by the TOML lexer (7ca1c30) | 4,200 lines of dotted keys | 199 MB |

I had taken a limit on bytes to be enough, since a plausible file of 2.7 MB needed 131 MB. But the parser builds a whole
tree first, and a table costs it about 600 bytes however short its text is. The lexer allocates nothing, and refuses
such a file in 20 ms or less. A plant of 380 cells has about 12,000 items.

The folders were a matter of order. A reload opened each cell and then its ports. It now checks the limit on open files
and takes every port first. Checks that compared each controller with every other were rewritten with sets, so that a
file at the limits is still judged quickly.
