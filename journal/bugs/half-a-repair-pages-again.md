# Repairing half of an acknowledged cut paged again

**Found by** a tester of the paging fixes, with a real Alertmanager. No release had it.

**How it showed.** A port had 14 faulty and 6 blind lines. When 7 were repaired, a new incident paged for the rest.

**Cause.** The incident ended for having under ten lines. Its successor counted the blind ones too.

**Fix.** Both count in the same way.

**Test.** `TestRepairsOfACutThatAlsoLeftAFewLinesBlindPageNobody`.

**Cost.** None.
