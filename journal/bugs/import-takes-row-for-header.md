# `invite --csv` took a data row for the header

**Found.** By an independent test of the operator's tools. Below the header `name,`, the row `South,desk` became the header, and the
wrong desks were invited. So did `A,desk` below `Station,Type`, and the header `name,relay` below a longer title became a desk.

**Cause.** Any row with one filled cell counted as a title, rows without a known header were never compared, and a row with fewer known
headers always counted as data.

**Fix.** All three are refused as ambiguous: a row that fits below the supposed title with a name in its column, a lone `desk` below a
row with as many cells, and a later row of only known headers.

**Test.** `TestDataRowIsNotTakenForTheHeader`.

**Cost.** A few valid files are refused, such as `Desk,Phone` below the title `Members, 2027`. The error says what to change.
