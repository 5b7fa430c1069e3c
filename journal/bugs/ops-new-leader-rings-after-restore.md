# A new leader rang a live page again

**Found by** a tester, after a restore. The restore only put an end and a new page close together.

**How it showed.** The leader changed within a minute of a page's end. The pager got that end again, and with it the incident's next page.

**Cause.** A new leader sent each end that had not settled. Alertmanager then repeats the end's whole group.

**Fix.** If this run of Alertmanager had the page firing, and no longer lists it, it has had the end. The new leader only waits for that to settle.

**Test.** `TestANewLeaderDoesNotSendAnEndAgainThatIsYetToSettle`. The tester's case passes.

**Cost.** None is known.
