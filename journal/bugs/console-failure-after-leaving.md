# In the console, a change that failed after its page was left said nothing

**Found by** the tester of pages.

**How it showed.** An engineer sent a note or a silence to an aggregator that hung, and went to another page. No error came. The note's text was lost at the next keystroke.

**Cause.** A form showed its failure in its own element, which was no longer on the page. A failed note went back into the old box, and each visit made a new one.

**Fix.** A form that has left the page reports in a dialog, as buttons do. An incident has one box for notes, and one set of idempotency keys, for as long as the tab is open.

**Test.** `TestAChangeThatFailsAfterItsPageWasLeftSaysSo`, in a real browser.

**Cost.** None.
