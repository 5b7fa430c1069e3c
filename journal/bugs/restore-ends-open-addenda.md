# A restore loses the faults that an addendum awaits

**Found by** the author of the addendum, and shown by a tester of the fixes after 0.5.0.

**How it showed.** A committee was cut off from before a backup until after its restore. Of 200 faults in a window, 133 were recorded, although the collectors still had their reports.

**Cause.** A restore ended every open window, because no window may have two final lists. But that reason is about digests, and an addendum has none.

**Fix.** A restore leaves addenda open, unless the backup lacks their set or list. The horizon starts again, as after any outage. No release has stored an addendum, so no stored command changes its meaning.

**Test.** `TestARestoreLosesNoFaultThatAnAddendumAwaits`.

**Cost.** An addendum that ended after the backup is open again for a while, and may end with other alerts.
