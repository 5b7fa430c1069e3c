# Finished work pages if it bounced a line four times (open)

**Found by** a tester of the paging fixes. 0.5.0 paged after two.

**Cause.** Such a line needs 24 well windows to leave its incident, and the audit allows an open incident only six without a page.

**Tried.** Excusing it until it fails again worked, but only with a looser audit. Both were undone. The line must leave its incident sooner instead.

**Test.** `TestKnownIssueFinishedWorkPagesIfItBouncedALineFourTimes`.
