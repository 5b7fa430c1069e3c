# With the manual's route, two gossiping Alertmanagers paged after "resolved"

**Found by** the tester of the fixes to pages.

**How it showed.** One of four repaired ports fired again 10 s after its end, with no fault of any process.

**Cause.** The second Alertmanager holds each flush for its peer timeout, 15 s by default. The manual asks for a `group_interval` of 10 s, so the first could resolve meanwhile.

**Fix.** The manual now asks for a shorter peer timeout. With 5 s, the tester's two runs had no such page. No code of ours is involved, so no test of ours shows it.

**Still open.** The same tester restarted one of the two while a long acknowledged alert waited for its last page. That one's wait began again, so it still fired when the other had resolved.
Ignoring the restart would lose the end whenever both were down. It is a known issue, and no other fix was tried.
