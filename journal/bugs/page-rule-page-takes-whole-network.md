# A rule's page stood for its whole place

**Found by** testers of pages, on real processes. K38 was known.

| case | how it showed | test |
| --- | --- | --- |
| `page-rule-page-takes-whole-network` | A page for one customer's four lines took a dead node and a hospital in another region. | `TestARulesPageTakesNoOtherOutageOfItsPlace` |
| `page-one-line-page-stands-for-node` | A hospital's page grew to its dead node, and nobody else was told. | `TestANodeThatDiesJustAfterItsHospitalPagesAndSoDoesTheHospital` |
| `page-rule-joins-acknowledged-page` | A second cut cable joined the first one's acknowledged page. Each left an empty ticket. | `TestEachCableHasItsOwnPageAndNoEmptyTicket` |
| `page-storm-pages-hospital-each-window` | A storm took the hospital's line in each window, and the rule took it out again, into a new page. | `TestAStormLeavesAHospitalItsOnePage` |
| `page-rule-page-never-pages-again` | Only ten lines could end an acknowledgement. | `TestARulesPageIsStruckAgainByAsFewLinesAsItsRuleNames` |
| `page-removed-rule-still-pages` | The line's resolved incident came back as critical. | `TestARuleThatIsRemovedBringsBackNoPage` |
| `page-label-rule-counts-each-case-apart` | `hospital` and `Hospital` were two groups. | `TestALabelsLinesCountTogetherInAnyCase` |
| K38 | A hospital that joined a place's page did not page. | `TestALineThatJoinsAPlacesPagePagesForItsLabel` |

**Cause.** A rule only made an incident critical, and everything else took a critical incident for the outage of its place.

**Fix.** A rule's page is marked as such. Only its rule gives it lines, brings it back and strikes it again. [The design](../a-page-belongs-to-its-reason.md) has the options.
The same mistake kept rules from faults that are found afterwards. Those now page too (`TestAFaultThatIsFoundAfterwardsPagesByARuleUnlessItsLineWasOff`).

**Random tests.** `TestARulePagesForWhatMeetsItAndForNothingElse` and `TestAPolicyTakesNoPageAwayAndHeldTicketsAddNone`.

**Cost.** A hospital and the port that dies just after it are two pages, and need two acknowledgements. Incidents store one more field, `ruled`. A rule's incident of 0.7.0 that had under ten lines is taken for a rule's page, and a larger one for a place's. An upgrade on real processes, with acknowledged pages of both kinds, rang nothing.
