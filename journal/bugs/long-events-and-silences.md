# Long events, and a report's silences, had no bound

**Found by** reading, and by a tester by hand (H23).

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A page of 600 events had 2.4 MB, and one of 10,000 could have 40. | It ended only at its count. | It also ends at 1 MiB of stored events. | `TestAPageOfLongEventsIsShort` |
| A report's silences could take about 200 MB that the budget did not know of. | Their size is known only once they are read. | They are charged then, as a large edit is, so other large work waits. | `TestAReportChargesTheMemoryOfItsSilencesWhileItCounts` |
| `events` printed rows of thousands of characters. | A large put's event names its lines. | The table cuts a change at 240 bytes. JSON and CSV have it whole. | `TestAChangeThatNamesManyLinesIsShortOnlyAsText` |
| `plan --relays` advised on three relays where there was one. | It always did. | It does so only if some node has three, or no relays are listed. | `TestPlanSpeaksOfThreeRelaysOnlyIfANodeHasThem` |

Pages of windows were suspected too. Their items have no free text, so their count does bound them.

**Cost.** Long events take more requests.

**Left.** The charge does not make a report's silences smaller, and comes only after they are read. The row that H23 saw ten minutes late is an operator's tally of routine edits, which is meant to come then.
