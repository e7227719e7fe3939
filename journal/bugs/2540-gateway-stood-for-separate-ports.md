# 2540: only `gateway = true` could part the ports of one host

## Found by
A model that tested the fix of [bug 1367](1367-other-unit-ids-and-names.md).

## How it showed
Drives behind one router doubted each other's values until each had `gateway = true`. That also declared their unit ids separate, so a write under another id left an old value certain. And it ruled out their second connection.

## Cause
One setting stood for two facts.

## Fix
`separate_device = true` declares only that the host's other ports lead elsewhere. It may stand at the top of the plant file, and holds for earlier records too.

## Attempts
We looked for evidence in place of a setting. Two ports that show different values at one address may still be two register maps of one device, and the log has no polls unless `watch` lists them.

## Test
`a_separate_device_is_apart_from_its_host_s_other_ports_and_one_under_all_its_unit_ids`.
