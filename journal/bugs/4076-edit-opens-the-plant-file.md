# 4076: an edit in place opens the plant file to its group

It is open, and no fix has been tried.

## Found by
Models that had written none of the product, on real processes of 0.7.0.

## What is known
| how it showed | cause | a likely fix |
| --- | --- | --- |
| The file's access control list is lost, and a group that could only read can write. | `save` copies the mode, whose group bits are the list's mask. | Copy the extended attributes. |
| Comments that end a controller's section move under a new controller. | `push` lacks the care that `append` takes. | Keep them above the new heading. |
| If only the first line ends in CRLF, all are rewritten. | `Style::read` goes by the first line. | Keep each line's end. |

## Test
`edit_opens_the_plant_file_to_its_group` is expected to fail.
