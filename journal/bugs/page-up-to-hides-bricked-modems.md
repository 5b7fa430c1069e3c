# A hold hid pages, or added them

**Found by** testers of pages, on real processes. K38's second half was known.

| case | how it showed | cause | test |
| --- | --- | --- | --- |
| `page-up-to-hides-bricked-modems` | 144 modems stayed dark, with no incident. | Each counted in one window only, as its cover ended. | `TestModemsThatGoDarkAFewAtATimeUnderABriefSilenceAddUp` |
| `page-up-to-misses-power-cut` | Covered modems got a power ticket at once. | Off lines had no onsets. | `TestABriefSilenceCoversAPowerCutForSoLong` |
| `page-new-leader-ends-up-to-cover`, K38 | A new leader paged for covered lines, and held tickets for longer. | Onsets were not stored. | `TestANewLeaderHoldsAndPagesAsTheLastWouldHave` |
| `page-ticket-after-pages-for-old-faults` | Single faults of two hours paged as one outage. | A held line was young in every window. | `TestOldFaultsWhoseTicketsAreHeldMakeNoOutage` |
| `page-ticket-after-learns-no-usual-rate` | An ordinary rise paged. | A held line counted towards the usual rate only if it was sure in its first window. | `TestTheUsualRateIsLearntWhileTicketsAreHeld` |

**Fix.** A covered line is as if it went down when its cover ends. A line whose ticket is held counts as it would with that ticket. The log stores both onsets. See [the design](../a-page-belongs-to-its-reason.md#holds).
`TestAPolicyTakesNoPageAwayAndHeldTicketsAddNone` and `TestNoHoldOrPowerCutHidesADeadPort` check that on random stories.

**Cost.** While there is a `ticket_after` or an `--up-to`, the log stores each line that has been down or off for 26 windows, for the longest hold and 10 minutes more.
0.7.0 stored no onsets. After an upgrade, a line that alerts with no incident is taken to have been held (`TestLinesThatTheLastReleaseHeldStayHeld`). A covered line that is dark or off loses its cover then, if its silence ended over 5 minutes earlier.
