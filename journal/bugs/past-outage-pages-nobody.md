# An outage that was over before its alerts came paged nobody

**Found.** By a review of tests that had been loosened. A node that failed and came back while the cluster was down, or its collectors cut off, had neither page nor ticket.

**Cause.** Such faults went into an incident that began as a resolved warning. Only live incidents are sent.

| option | |
| --- | --- |
| Track old alerts as if they were new | Lines that are well would show as affected, and end acknowledgements. Three hours of modems that were switched off would look like one surge. |
| Let the outbox send a resolved incident once | It would need its own rules for acknowledgements, silences and elections. |
| Begin that incident as `recovering` | Chosen, and the only one built. It is live for 12 windows, so all of paging applies unchanged. |

**Fix.** It is critical if, in some one window, the usual grouping finds a place with enough lines. Lines that were silenced in that window do not count, nor those that have paged since. Its times stay those of its faults.

**Tests.** `TestAnOutageThatIsOverBeforeItsAlertsComePagesOnceInAnyOrder`, `TestPastFaultsRaiseOnlyWhatTheyWouldHaveAtTheTime` and `TestAnOutageThatIsFoundAfterwardsRingsAndEndsUnlessItWasSilenced`. Four older tests asserted the resolved warning, and now assert the new state as exactly. With real processes and Alertmanager, the page rang once and ended, and silenced work did not ring.

**Cost.** Most outages of a large cluster will bring one more ticket, and some a page for what is already repaired. Several past outages share one page. Scattered faults get only a ticket, however many they are, since a backlog's order hides their rate.
