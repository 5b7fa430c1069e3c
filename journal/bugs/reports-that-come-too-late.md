# Faults whose reports come after their windows have ended are lost

**Found by** the author of the addendum, and shown by a tester of the fixes after 0.5.0.

**How it showed.** Of 200 faults, none was recorded at the start of an outage of over 3 hours. With one committee cut off for 16 minutes, 133 were.

**Cause.** The list of open windows is stored with each command, so their number is bounded.

**Fix.** In part. [The bound](../addendum.md#beyond-the-horizon) was raised twelvefold, and is now [the same for one committee](../addendum.md#one-bound-for-a-committee-and-an-outage). To go further, open windows need keys of their own.

**Test.** [Shelves and an archive](../outages-of-any-length.md) have since removed the bound. `TestACommitteeThatIsCutOffBeyondTheHorizonLosesNoFault` shows the fix.

## A second attempt

**Fix.** Each missed window has a key of its own, so a command's writes no longer grow with the backlog. The bound went from 1,080 to 8,640 windows, which is a day. Idle windows share ten turns a second, however many they are.

| tried | outcome |
| --- | --- |
| Keys under `missed/` | They clashed with the index of ended lists, and stopped every voter. They are under `open/`. |
| No bound on the backlog | Not built. Each command and each step of the leader still goes through every open window, and a clock that jumps a year would open three million. |
| No bound on the epochs that a silent committee holds | Measured, and left out. At 2,000,000 lines an epoch holds 430 KiB if one line is replaced, and 918 KiB for 20. With an edit in every window, a day takes 3.6 to 7.6 GiB on every voter, also at each start, where 780 MiB is allowed. |
| A budget of bytes for those epochs | Not built. By those figures, 128 MiB buys 140 to 300 epochs in place of 90. They would have to be read from the store at each turn, also for mergers. |

**Test.** `TestTheLongestBacklogLosesNoFaultAndHoldsNoWindow` now covers a day. `TestOpenWindowsOutlastARestartAfterAnyCommand` guards the keys.

**Cost.** A dead committee keeps up to 8,730 windows open, up from 1,170. That puts off retention and final reports by a day, and collectors keep as many reports. A follower, at 20 addenda a second, would take 7 minutes to read them all. Mergers are still sent the whole list at each change. A day's backlog has not been run at full size.
