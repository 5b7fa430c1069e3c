# A report by line put all of a moved line's past at its new place

Found in use at 0.5.0.

**How it showed.** That place's own report said otherwise.

**Cause.** A line had one row, named by its last place. The test that counts the windows naively ignored a row's place.

**Fix.** A line has a row for each place.

**Test.** `TestReportsAgreeWithANaiveCountOfTheWindows`, which now compares the places too.

**Cost.** A program that expects one row a line must add them up.
