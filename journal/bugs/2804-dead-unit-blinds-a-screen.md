# 2804: a dead unit blinds a screen to the others

## Found by
A model that staged public reports and a plant's commissioning against 0.6.0.

## How it showed
Behind mbusd, a screen read a live unit 5 times a minute, and 27 times by cable.

## Cause
A skipped poll got silence, so its station waited out four timeouts.

## Fix
It gets the exception that the gateway has given. See [Bad polls and dead units](../bad-polls-and-dead-units.md).

## Test
`a_skipped_unit_s_polls_get_exception_11_only_from_a_gateway_that_has_given_it`.
