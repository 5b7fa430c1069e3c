# A removal was recorded twice

Found by CI. It came from the fix that has removals signed.

**How it showed.** `TestChangesAndBackupsAreEventsButTrialsAreNot` failed in 11 of 48 runs.

**Cause.** If the leader itself was asked, it submitted its proof of the removal as part of the request, which made a second event.

**Fix.** It submits the proof apart from the request.

**Test.** `TestARemovalThatIsAskedOfTheLeaderIsOneEvent`.

**Cost.** None.
