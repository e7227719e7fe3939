# 2263: a search inside a controller's absence had no note

## Found by
The model that deleted the nodes' notes of absences, which had given that note in 0.6.0.

## How it showed
One revision left a controller out, and a later one listed it again. A search of the time between passed for whole.

## Cause
Only reports read absences from the revisions.

## Fix
A search for writes has the note if a revision of its time lacks a controller that the newest revision and an earlier one both list. It reads no plant file unless a later revision exists.

## Test
`a_controller_that_left_and_returned_was_not_guarded_meanwhile`.
