# A label's rule did not page for ports that failed just after others

**Found by** a tester (`page-label-rule-misses-later-ports`). 0.7.0 does not have it.

**How it showed.** Under `{label: tier=vip, lines: 3}`, four ports lost three such lines each, and paged. Four more then got one ticket, and no page.

**Cause.** Since places are judged on the lines of rules' pages too, those also counted as the background that a port must stand out from. The later ports passed for chance.

**Fix.** A place also stands out if it does so with rules' pages left out of both counts. To leave them out of the background alone would make places of chance among thousands of single lines' pages.

**Test.** `TestPortsPageForALabelThoughOthersHaveJustDoneSo` (seeded).

**Cost.** One more count for each place. It was not timed.

**Since then,** a label's lines on one port count together if they fail within 5 minutes, whatever tickets they have. So scattered faults no longer hide them either: `TestScatteredFaultsHideNoLinesOfAPortFromALabelsRule`.
