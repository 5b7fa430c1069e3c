# The disk put pollers behind

This is `tf-two-small-pollers-fall-behind` and `specs-full-disk-starves-prometheus`, with H7 and part of K90. **Found by** testers.

**How it showed.** Two pollers of single samples on one host, or a distant one, fell a minute behind, and a dead line read healthy. So did Prometheus with a full disk, or with a relay whose syncs took 3 s. A disk that hung blinded its collector for good.

**Cause.** Each write waits for its sync. [The way out](edge-single-sample-poller-falls-behind.md) was open only to small writes, from a lone and near poller, on a collector.

**Fix.** One rule, for each connection. If the disk has held it up, its samples have got later since, and a write has missed its window, that write gets 400 at once. A refusal counts as a wait.
To count by address was tried. A poller with a backlog then seemed to fall behind, since another's samples were fresher.
A relay waits for any small whole number that it has not seen repeated 8 times on a beat.

**What the first fix broke.** A tester found two faults on relays. It waited only for a changed value off its beat, so it told a poller to drop an evenly flapping link's change, or one that an earlier attempt had put in memory. The dead link then read healthy (`v3f-full-relay-drops-change-of-state`; `TestAWriteIsWaitedForUnlessItsSeriesHaveShownThatTheyArePolled`).
And it took 3 s for a missed window, so it refused a script whose rounds took 8 s (`v3f-relay-refuses-idle-poller`). That is now 10 s, and only the case shows it. A relay does not know the window's length, so rounds of over 10 s still get 400 beside longer windows.

**Test.** `TestNoDiskPutsAPollerBehindAndAQuickOneConfirmsAll`. H7 was not run on a real relay. It is still open for batches with small counters that never repeat.

**Cost.** Such a poller drops those writes. They are tested, but a crash before their sync loses them. A backlog that is catching up is now confirmed, where it was refused.

**What is left.** A disk that hangs holds a poller up for a minute first, and a change of state does until it is saved. Telegraf's rebuilt batches (H8) are still not known for repeats.
