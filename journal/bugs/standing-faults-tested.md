# What a tester found in the changes to standing faults and power cuts

**Found by** a tester, on real processes, in the round that made them. 0.7.0 has none of the first three.

| case | how it showed | cause | fix | test |
| --- | --- | --- | --- | --- |
| `v3p-modems-switched-off-one-by-one-page` | Twelve modems each alerted for two windows and then had no samples. Their node paged. | Standing faults counted a ticket's blind lines for ever. | Those count only where they are a quarter of a port. | `TestModemsThatAlertAndGoBlindOneByOneDoNotAddUpToAPage` |
| `v3p-one-quiet-window-takes-ports-page-apart` | A port's page ended when the rule's lines that made its ten missed two windows. | They were lent only while they alerted. | They count until they leave the rule's page. | `TestAPortsPageCountsARulesLinesUntilTheyLeaveItsPage` |
| `v3p-lost-gasps-page-as-dark-node-returns` | A power cut's lost gasps paged when their node was polled again. | A dark node's lines all left the power cut, and came back as new faults. | The lost gasps stay in it. | `TestLostGaspsDoNotPageAsTheirDarkNodeIsPolledAgain` |
| `v3p-stray-ticket-hides-rules-page` | A splitter that failed line by line, long after its port's page, did not page. | One stray ticket had the port's page housed again in every window, so it stood for whatever joined it. | A group is housed only if some of it has no page. | `TestAStrayTicketOfTheNodeHidesNoSplitterInAPortsPage` |

**Cost.** A few faults on each of several ports that go blind before they have made ten get only tickets. A dark node's page lists its lost gasps 20 windows later.

**Still open.** At polls of 5 minutes, one lost walk in a power cut paged as blind in `backtest`. That was not looked into, nor was a lead that a dark node's powerless port can get a second page.
[A second test](standing-faults-tested-again.md) confirmed that lead, and found more.
