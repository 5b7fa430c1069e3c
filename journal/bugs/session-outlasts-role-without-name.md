# A session outlasts its holder's last group, if the answer has no name either

A tester found it with a mock provider: conn5-session-outlasts-role-without-name. **It is open,** and 0.7.0 has it too.

**How it showed.** Three operators lost their only group, and were still operators after their check. The provider left empty claims out. For two, the answer that had held the groups held no name. For the third, its userinfo gave 403.

**Cause.** An answer with neither name nor groups [says nothing](provider-trouble-ends-sessions.md), and nor does a userinfo that fails.

**Tried.** Ending the session on any such answer, and then only if its userinfo had held the groups at the sign-in. Both failed `TestASessionGoesOnIfARefreshSaysNothingOfItsHolder`: a faulty provider would sign everybody out. A fix must note at the sign-in which answers had the name, which changes the grant's format.

**Test.** `TestKnownIssueASessionOutlastsItsLastGroupIfARefreshHasNoNameEither`.
