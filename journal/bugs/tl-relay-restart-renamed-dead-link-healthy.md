# After a rename and a restart, a dead link passed for replaced

**Found by** a tester, as `tl-relay-restart-renamed-dead-link-healthy`. It was in no release.

**How it showed.** Behind a relay, a job was renamed. Later one of a line's two links died, within 5 s of the other's first state. Once the collectors had restarted, the line read healthy for good.

**Cause.** [The last fix](side-by-side-link-taken-for-replaced.md) let a saved series count only if this run had seen a poll with its label too. The relay tells of the last poll under the old job, which has the dead link's label.
So the dead link's polls were known to have ended. That the other link's had begun before then was forgotten with the restart.

**Fix.** If a polled metric has a series for each of the two labels, they ran side by side, and neither state replaces the other by that proof. Series are saved, so a restart loses nothing of this.

**Test.** `TestAnOldPollAfterARestartTakesNoDeadLinkForReplaced`.

**Cost.** A modem whose polls once overlapped its successor's stays a second link after a restart, as it does without one.

**What was left,** and [is fixed](replaced-by-guess.md). Of 167 random lines with two links, 16 read healthy with a dead link before this fix, and 8 after it. The same 8 do at ffb12e4d, so their causes are older. Neither kind was traced, and both are known issues.
In seven the job was renamed during the fault, and the collectors then restarted. In one the link died two polls after the rename: `TestKnownIssueALinkThatDiesJustAfterARenameReadsHealthy`.
