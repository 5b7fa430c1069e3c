# One more scattered fault rang every rule's page again

It was found by a test of the notifier, whose 399 pages turned into 799.

**How it showed.** A rule had paged for 50 or more single lines or splitters within 5 minutes. When one more line failed anywhere, all those pages ended as merged, and rang again under new numbers, acknowledged or not.

**Cause.** Their lines count towards a surge of scattered faults. The surge needed them to make ten, so it took them. In the same window the rule took them back out, and opened a page for each.

**Fix.** A surge leaves alone the lines that their rule would take straight back.

**Test.** `TestScatteredFaultsThatKeepComingRingNoRulesPageTwice` (seeded).

**Cost.** None.
