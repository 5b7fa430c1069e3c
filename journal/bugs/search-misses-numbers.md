# A search for a label or a node that is a number found no incident

Found by the test of pages and readers at 0.5.0.

**How it showed.** The customer 880123 seemed unaffected while its region was down.

**Cause.** A number was tried only as a line's whole name.

**Fix.** It is also tried as a whole word of each place, name and label.

**Test.** `TestASearchForANumberFindsItWhole`.

**Cost.** A search for `3` now also finds the incidents of ports named 3. `#3` does not.
