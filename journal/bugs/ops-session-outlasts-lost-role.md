# Somebody who had lost every group kept their session, if the provider left the empty claim out

Case: `ops-session-outlasts-lost-role`. A tester found it during this round, with a mock provider.

**How it showed.** Three of four people stayed operators after their check: one whose refresh had no ID token, one whose userinfo refuses the aggregator, and one whose new ID token had no name.

**Cause.** Absent groups were always taken for a failure to ask. And an answer without the name was dropped before its groups were looked at.

**Fix.** Groups that are absent where they used to be mean none. To know where that is, a sign-in also tries the userinfo, and the sealed grant notes whether that gave groups, gave none or refused. Groups that are stated count with or without the name.
Ending every session whose groups are absent would have been simpler. But a provider may never repeat them, and its sessions would all last five minutes.

**Test.** `TestASessionEndsWithItsHoldersRole` has five more rows. Its row "the provider does not say" was this bug, and now has a userinfo that never had groups. Another reader reviewed that.

**Cost.** One more request at each sign-in, of a second at most. The grant has one more optional field.
A session from 0.7.0 still goes on in the first two cases.

**What the fix left.** So did one whose trial got no clear answer, as a second tester showed (`ops4-session-outlasts-role-after-slow-userinfo`). Absent groups now end such a session, and four more rows of that test show it.
That costs a new sign-in after five minutes, if the userinfo failed at the sign-in and the provider never repeats the groups.
