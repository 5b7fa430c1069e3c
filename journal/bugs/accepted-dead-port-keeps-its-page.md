# `accept` left a dead port's page open, and missed collectors that were down

Both were left by [the first fix](edge-accept-ignored-by-pinged-port.md) of edge-accept-ignored-by-pinged-port. A tester found the second: v3v-accept-of-lossy-port-misses-down-collectors.

## The page

**Cause.** An accepted dead line turns blind, and only a line that is seen well left its incident. That held for any dead line, pinged or polled.

**Fix.** An accepted line that is blind, and has not alerted for a minute, is out of service. It leaves the fault that it had, and gets no incident for being blind until it alerts or has been seen for a minute. A fault that begins after the acceptance keeps its lines. The tracker's diary stores these lines under a new topic, so a new leader knows them.

| option | why it lost |
| --- | --- |
| Only release the lines, as for a shared address | A port that is all blind then pages again as blind. |
| Spare every line that a stored acceptance names | That would hide a poller's outage for a week after the repair. |
| Forget that they ever had a verdict | It needs a new command, and so a new level of the log. |

**Tests.** `TestAnAcceptedDeadPortIsOutOfServiceUntilItIsSeenAgain` and `TestAnAcceptanceEndsNoLaterFaultThatGoesBlind`. With `--dead`, the case's page is now resolved, and no other opens.

**Cost.** If you accept a fault while its poller is down, its page ends, and those lines get none for being blind. An incident of the kind `blind` is still not ended by `accept`. `BenchmarkAWindowWithLinesOff`, which has no acceptance, took 2.5 to 2.9 ms before and 2.5 to 2.8 after.

## Collectors that were down

**Cause.** The prober accepted the loss that it had measured, and one that has just started has measured none.

**Fix.** The prober is told of the acceptances that its run is the first to hear of. If it finds a loss in its first 15 minutes on an accepted pool, that is the accepted one.

**Tests.** `TestAnAcceptanceWaitsForTheLossOnlyInMembersThatHaveJustStarted` and `TestTheProberIsToldOnceOfAnAcceptanceThatCameWhileItWasDown`.

**Cost.** It [also took later losses](acceptance-takes-a-later-loss.md) in members that were running. If a port is accepted for its light while most of its committee restart, a slight loss that begins in those 15 minutes is accepted too. Its lines' own tests still apply.

**Left.** The wait is not saved, so a second restart before the loss is found forgets it.

## A loss that eases

The tester also saw a port that was accepted at 30% alert again at 8%, which passed for a repair. If over 2% is measured as the acceptance lapses, 1.5 times that now stays accepted. The measured loss alone was too low. `TestAnAcceptedLossThatEasesStaysAccepted` shows it.

**Left.** An accepted port gets no extra pings, so its repair takes minutes to prove. A relapse before that is still accepted.
