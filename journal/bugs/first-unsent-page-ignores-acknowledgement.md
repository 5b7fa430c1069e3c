# The first page that finds Alertmanager away rings late, even if acknowledged (open)

**Found by** a tester of the paging fixes.

**Cause.** It begins before any request has failed, so it is not marked as unsent. It then fires again, so that its end reaches the pager.

**Fix.** None yet. It needs to tell a refused connection from a request that may have arrived.

**Test.** `TestKnownIssueTheFirstPageThatFindsAlertmanagerAwayRingsLateThoughAcknowledged`.
