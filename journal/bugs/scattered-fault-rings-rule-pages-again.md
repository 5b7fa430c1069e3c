# One more scattered fault rang every rule's page again

It was found by a test of the notifier, whose 399 pages turned into 799.

**How it showed.** A rule had paged for 50 or more single lines or splitters within 5 minutes. When one more line failed anywhere, all those pages ended as merged, and rang again under new numbers, acknowledged or not.

**Cause.** Their lines count towards a surge of scattered faults. The surge needed them to make ten, so it took them. In the same window the rule took them back out, and opened a page for each.

**Fix.** A surge takes no line of a rule's page. The first fix spared only those that their rule would take straight back, and asked that of each window's lines apart.
A tester then showed that a page whose lines had come in two windows was still taken (`page-rule-rings-again-in-surge-of-cohorts`): 104 pages for 36 splitters.

**Tests.** `TestScatteredFaultsThatKeepComingRingNoRulesPageTwice` and `TestASurgeTakesNoLineOfAPageWhoseLinesShowedOneByOne` (both seeded).

**Cost.** A surge with under ten lines outside rules' pages is a ticket. Its other lines have paged already.
