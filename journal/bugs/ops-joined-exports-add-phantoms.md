# Two exports that were joined gave a phantom line

**Found by** the tester of the operator's tools.

**How it showed.** Two files that were saved as "CSV UTF-8" were joined with `cat`. The second header became a line, which was blind for good, or a collector.

**Cause.** Only the first byte order mark was dropped, so the second header differed from the first.

**Fix.** Every mark is dropped as the text is decoded.

**Not chosen.** Trimming the first field costs nothing, but a quoted header then fails as a stray quote.

**Test.** The two joined forms in `TestSavedFormsReadAlike`.

**Cost.** `decide` on about 4 million rows took 4.4, 4.7 and 4.4 s, against 3.3, 3.2 and 3.5 s before, in turn on an idle machine.
