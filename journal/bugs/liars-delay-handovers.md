# Liars could hold honest hand-overs back

**Found by** the developer who built [the background budget](stress-liars-stall-with-handover-frames.md), by reading.

**How it showed.** In a test of that budget on four cores, 1,200 liars kept quiet until a move was under way. Over the next minute 153 of some 600 honest frames were dropped.

**Cause.** The lightest user goes first, so each liar that has saved up goes ahead of an honest collector until it has used as much. Three things made that long:

- Use was remembered for ten minutes, so an honest collector's added up.
- All eight of a liar's waiting frames had the place of its first.
- One frame of numbers like `1e-320` took 40 ms to decode.

**Fix.** Use now halves in 30 s. A collector queues one frame at a time. Exponents beyond ±99 are cut to that before decoding, which leaves 3 to 5 ms as the dearest frames that we found.

**Tests.** `TestLiarsDelayNoHandoverBeyondItsWait`, which fails without either of the first two, `TestAFramesExponentsAreTamed` and `TestAHandoverIsTamedBeforeItIsDecoded`.
No honest frame is dropped in the first, and the slowest waits 5.9 s. A move under attack was not run on real processes.

**Cost.** One pass over each such frame. With two cores, the liars' first round can still outlast the 10 s wait. The question is then asked again.
