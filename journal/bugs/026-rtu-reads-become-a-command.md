# Two RTU reads of unit 0 became a command

## Found by
A model that tested 49e09ef.

## How it showed
An RTU station read from address 0 of unit 0, and tried again. Function 28 for unit 196 was logged and forwarded.

## Cause
Such a read begins like a Modbus TCP frame with a small id, and was always taken for one. The second try completed it.

## Fix
It counts as Modbus TCP only if that reading is a well-formed request of the standard.

## Test
`an_rtu_read_of_unit_0_is_served_as_rtu_by_its_second_try`, in `node/src/stations/framing.rs`.

## Cost
A few such reads, whose CRC looks like a standard function, are answered only at the second try.

## Attempts
None failed.
