# A console page that was over 5 minutes old acknowledged an escalation that it had not shown

**Found by** the tester of pages.

**How it showed.** The page showed a warning, and the browser was offline for 305 s, in which the node died. A click on Acknowledge, just before the next refresh, took the critical incident.

**Cause.** The request got 412 for its age. The console sent it again with the position of that refusal, and so claimed to have seen the escalation.

**Fix.** An acknowledgement is sent once, and its refusal is shown. Other changes never overtake one, so it had no other use for a second try.

**Test.** `TestAPageThatIsMinutesOldAcknowledgesNothing`, in a real browser.

**Cost.** From such a page, an incident that has not changed takes a second click.
