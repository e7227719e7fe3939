# 1502: renaming a controller lifts a station's limit on its tag

## Found by
A model that had written none of the product, on the released program.

## How it showed
A station had `paint/* tag 'setpoint' ..220`. One of two ovens was renamed, and its row was not. `apply` only warned, and 999.9 passed.

## Cause
The rule was content with the other oven's tag, and a row without a controller was refused only for its own `Min` or `Max`.

## Fix
A row that a bounded rule names counts as limited too.

## Test
The case `rename_lifts_a_stations_limit`.

## Cost
A list can't hold such a row for a controller that the plant doesn't have yet.

## Attempts
Another model then found two more ways round a station's limit: a skipped row of that name, and a second listing of the device. Both are now refused, and their cases are kept.

A second model found that these checks refuse two safe files: a skipped row of the limited name on a controller that the station can't write, and a second listing where it may write only other addresses. A skipped row now counts only where a bounded rule covers its controller, or if the plant lacks that controller. A second listing counts only where the station can reach the limited addresses through it. `a_file_is_refused_only_if_a_station_could_get_round_its_limit` covers both.
