# Importing a spreadsheet without guessing

## The problem
A misread list is worse than a refused one: a wrong port sends a station's writes to another controller, and
Modbus won't notice.

## Choices
- A column titled `port` beside bare IP addresses may be the device's port or the stations'. It is taken as the
  device's only if it says 502, or another column settles it. Otherwise the import stops.
- Ports chosen in row order shift when a row is inserted. Hashing names into ports would avoid that, but gives
  ports that nobody can remember, and still collides. So `--onto` keeps an existing plant's ports.
- Chosen ports are unique in the plant, not just per node, so a station aimed at the wrong hall finds nothing.

## What the trial showed
One list was saved again in 67 ways (delimiters, encodings, title rows, number formats, damaged cells). With the
first version, 47 gave the expected result and none was silently misread. One, with a field emptied on purpose, got that
setting's default. The other 19 were refused with a line and a cause. Three of those were plain numbers that I had not
expected (`1.500E+03`, `1 500` and `1500 ms`), and now read. `1,500` and `1.500` are still refused.

## A column that is left out can be a misreading too
A list with a `TCP port` column of 5020 gave port 502 and a note. Adding that title to the aliases would have fixed one
list. Three rules for the whole kind were weighed:

| rule | why or why not |
| --- | --- |
| Refuse every unknown column | Safe, but nearly every real list has an owner or a vendor column, and lists that used to import would stop. |
| Refuse by words in the title | It misses `Anschluss`, and a column without a title. |
| **Refuse by the title or by the contents** | Chosen. A column of numbers that include 502, 1502 or 5020, or of protocol names that include RTU, is suspect in any language. `--ignore` is the way out. |

That missed a column in another language with only an unusual port or a timeout. So any column of numbers is now suspect,
unless it counts the rows or has one of a few common titles. Looking for more of
the kind found two others. A later list without ports reset a device's port to 502, and with three port columns one was dropped.

Respelling names (`Kühler` to `Kuhler`) brought a new risk, since `Zone #1` and `Zone 1` would merge into one cell. That
is refused. Names that were already valid are spelled as before, so `--onto` still finds them.

The trial was repeated: 51 of 67 variants give the expected result, one has the emptied field, and 15 are refused with
their line. Of 26 variants of a plant file, 12 read the same and 14 are refused, none silently misread.

## Placing cells
A node batches its packets by peer, so it is cheapest with two peers. Giving each cell the three least loaded machines
would balance best and make every machine a peer of every other. So machines form fixed groups of three, which overlap
in a ring only when their number is not a multiple of three. This was reasoned and not measured.
