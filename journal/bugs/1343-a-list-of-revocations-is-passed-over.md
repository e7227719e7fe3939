# 1343: a list of revocations in DER is ignored, and an older list undoes revocations

## Found by
A model that had written none of the product, on the released program.

## How it showed
A `.crl` file was joined to the authority's certificate in place of the older list. `apply` succeeded, and both revoked certificates wrote. A list in UTF-16 did the same, and so did any older file.

## Cause
The file was decoded lossily, and only PEM sections of two kinds were kept. Nothing compared a new file with the last.

## Fix
A byte that isn't text, a section of another kind and a body without its first line are refused. So is a file that no longer revokes some certificate of an authority that it still trusts. `diff` names each authority and serial number that changes.

## Test
`a_list_that_would_be_passed_over_is_refused` and `an_older_file_gives_no_certificate_back`.

## Cost
A revocation can't be taken back, so a station on hold needs a new certificate. A remark in Latin-1 is refused.

## Attempts
The first form compared the files only on a node that ran no revision yet, which left every later `apply` open. The test showed that. [The design](../files-that-guard.md) has the options.
