# Five leads that had no test

**Found by** the testers of [placement](../placement-and-storage-tested.md) and of [the last fixes](../last-fixes-tested.md), and by reading. Each now repeats in a test. **All are open, and no fix was built.**

| test, after `TestKnownIssue` | how it shows | cause |
| --- | --- | --- |
| `HalfOfAllPingsLostUnderALowLimitIsOnlyBlind` | 0 of 20 lines alert in 20 minutes, with a limit of 2 and 3 seats, or 5 and 7. All are blind. | Not traced. |
| `APingThatIsOnlyCalledAProbeVouchesForASharedIP` | A line reads healthy by pings to an IP address that it shares. | Only a metric's name says that it is a ping. |
| `ACycleThatBeginsOnItsSecondDayAlerts` | 924 windows alert. | A slow rise waits for its turn only until a whole day has shown no cycle. Waiting later too would delay every slow fault by 13 hours. |
| `TheAlertForASlowDecayComesAndGoes` | The alert begins or ends 782 times in two days. | Not traced. A weak alert is not repeated between polls, which would do it. |
| `AChangeCanEndLessEvenlySpreadThanItsPlan` | 3 of 3,000 seeds, each of which widens a tight fleet. | Not traced. |
