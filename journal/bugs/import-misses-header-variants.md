# An import ignored `Relay?`, and invited a repeated header

**Found.** By an independent test of the operator's tools. A `no` below `relay?` barred nothing, and a header in another letter case
after row 50 became the desk "name".

**Cause.** The relay column's header could have no punctuation, and repeated headers were compared byte by byte.

**Fix.** That header may have a question mark, colon or parenthesis, and repeats are compared in normalized form.

**Test.** `TestVariantsOfTheHeaderAreRecognized`.
