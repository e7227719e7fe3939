# 1865: the console's test failed on a busy machine

## Found by
A full run of the tests beside other work.

## How it showed
With four or five copies on six busy cores, `the_console_works_in_a_browser` failed in 4 of 9 runs. It found five cells in a download of four.

## Cause
The test was wrong. Starved nodes only counted 11 to 51 of the writes that they refused, and the download rightly ended with a note of that. The test took the note for a cell's name.

## Fix
The test lets that one note pass, there and in its next search. Any other note still fails it.

## A second cause
CI then failed at a later step, which edits a real line into four and expects one to be unsigned. On a busy machine the real one had no second signature yet, so all four were. The step now sets every field that it looks at.

## Wrong guesses
I suspected the script's own retries, which can close its connection before its last write is answered. No run showed that.
