# An unclosed quote lost the rest of a write

Found by the tester of the connectors' specifications.

**How it showed.** None of 99 good rows was taken, although the answer said so.

**Cause.** The rest of the body went to the decoder, which read on to the next quote.

**Fix.** The parser finds where the quoted point would end. If those rows make no point, only the first is dropped. The search is charged to the write.

**Test.** `TestAnOpenQuoteSpoilsOnlyItsRow`. For such input, `FuzzScanningAgreesWithTheDecoder` at first compared the parser with itself.
It now finds the rows of each point by trying the library's decoder on one more at a time.

**Cost.** A later quote that happens to complete a valid point still joins the rows, as the protocol says.
