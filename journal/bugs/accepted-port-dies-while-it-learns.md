# A port that died soon after its new level was accepted had no incident

A tester found it on real processes: core5-accepted-port-dies-unpaged. [The fix for accepted dead ports](accepted-dead-port-keeps-its-page.md) had made it, and 0.7.0 does not have it.

**How it showed.** Two nodes lost 4 dB, which was accepted. Ten polls later one's samples stopped, and the other's light read 0. Their incidents were resolved, their lines blind, and nothing opened again.

**Cause.** Any accepted line that had been blind for a minute was taken for dead and out of service. But a line that is learning its new level is blind for 20 polls too.

**Fix.** The collectors are asked about a sample of the lines. If any has samples, all stay in their incident until they are seen well. They are asked only once, a minute after the acceptance or the last alert. Asked later, a line that has died since would pass for one that was accepted as dead.

**Test.** `TestAnAcceptedPortThatDiesWhileItLearnsItsNewLevelKeepsItsPage`. The case passes, and so does edge-accept-ignored-by-pinged-port with `--dead`.

**Cost.** An accepted change's incident is open until its lines have learnt, as in 0.7.0. If one acceptance has dead lines and live ones, the dead ones need another. It asks about 16 lines, twice for each acceptance, and a window with none does no more work.

**Left.** A line that dies within that minute, or whose collectors do not answer then, still counts as accepted dead.
