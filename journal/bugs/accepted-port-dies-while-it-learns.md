# A port that died soon after its new level was accepted had no incident

A tester found it on real processes: core5-accepted-port-dies-unpaged. [The fix for accepted dead ports](accepted-dead-port-keeps-its-page.md) had made it, and 0.7.0 does not have it.

**How it showed.** Two nodes lost 4 dB, which was accepted. Ten polls later one's samples stopped, and the other's light read 0. Their incidents were resolved, their lines blind, and nothing opened again.

**Cause.** Any accepted line that had been blind for a minute was taken for dead and out of service. But a line that is learning its new level is blind for 20 polls too.

**Fix.** The collectors are asked about a sample of the lines. If any has samples, all stay in their incident until they are seen well. They are asked only once, a minute after the acceptance or the last alert. Asked later, a line that has died since would pass for one that was accepted as dead.

**Test.** `TestAnAcceptedPortThatDiesWhileItLearnsItsNewLevelKeepsItsPage`. The case passes, and so does edge-accept-ignored-by-pinged-port with `--dead`.

**Cost.** An accepted change's incident is open until its lines have learnt, as in 0.7.0. If one acceptance has dead lines and live ones, the dead ones need another. It asks about 16 lines, twice for each acceptance, and a window with none does no more work.

## A second tester

| find | outcome |
| --- | --- |
| x1-port-dies-just-after-accept-unpaged: a port that died within that minute still had no page. | Fixed. A page whose causes are all levels keeps the lines that were alerting as it was accepted. `TestAPortThatDiesJustAfterItsLevelWasAcceptedKeepsItsPage` shows it. So a port whose only sign of death is its light needs a second `accept`, 6 minutes later. |
| x1-accepted-dead-port-with-counters-pages: the first fix made it. A dead port's other metrics are being learnt, so it keeps its page until a second `accept`. | Open: `TestKnownIssueAnAcceptedDeadPortKeepsItsPageIfAnotherMetricStillComes`. The fix stays, since the bug that it cured hid an outage, and 0.7.0 never ends such a page. |

A state among a page's causes could overrule the collectors' answer. That was not built: a count such as 16 channels of 24 looks like a state too.

## A third tester

Both finds are open. The collectors know whether a line was dead as it was accepted, and the tracker only guesses. To say so they need a new answer, which was too much for the last hour.

| find | what is left |
| --- | --- |
| x4-port-dies-after-accept-with-code | A port that dies within that minute still has no page, if its page was ever for a state or a small whole number. So it is with a ticket, which has no causes. `TestKnownIssueAPortThatDiesJustAfterACountWasAcceptedHasNoPage` shows it. |
| x4-accepted-dead-pinged-port-pages | The second fix made it. A loss of 100% is a level, so that dead port needs a second `accept` too. |
