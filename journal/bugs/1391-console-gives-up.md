# 1391: the State page went blank, and a Cell page never saw its new cell

## Found by
A model that used the console in Chromium.

## How it showed
With its node paused, the State page had only its header. A page that was opened before its cell existed said so for good.

## Cause
The check for life began only after the form had its names. A 404 ended that check.

## Fix
It begins at once, and goes on after a 404.

## Test
The last two steps of `lots.mjs`.
