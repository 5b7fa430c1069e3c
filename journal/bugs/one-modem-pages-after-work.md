# One modem that was off after silenced work paged (partly open)

**Found by** the second test of paging. The other 99 lines of its node were well.

**Cause.** The last lines of an incident wait for up to 6 minutes before they get tickets, in case a weak fault shows on others.

**Fix.** Clear faults under a silence no longer wait. A line still pages if the others have not yet left, or if it fails while the incident is recovering. Holding that page back would also delay its ticket, and the page of a weak fault on slow polls, so it was not built.

**Test.** `TestTheLastModemThatIsOffAfterSilencedWorkGetsATicket`, `TestKnownIssueOneLineThatIsDownJustAfterSilencedWorkPages`.
