# States that were kept for the true time came back by their dates

**Found by** a tester, on real processes. [A fix](guessed-clock-drops-a-kafka-change.md) caused it, and no release has it.

**How it showed.** Collectors restarted in an outage. A device sent "up" with a clock an hour fast, had its clock set, and sent "down". Its line alerted until the cluster was back, and then stayed blind.
With a clock 270 s fast, the dead link read healthy.

**Cause.** The consumer kept copies of such a line's states, and gave them to the test again with the latest date as the last word.

**Fix.** That part is undone. The collector has since come to [hold early changes](fast-device-holds-up-poller.md) from every source, in the order of their arrival. The first fix's tests still pass.

**Test.** `TestAStateFromAFastDeviceDoesNotComeBackOnceTheTimeIsKnown`, which failed without it.

**Cost.** A change is lost, and its line blind, once a collector holds those of 65,536 series.
