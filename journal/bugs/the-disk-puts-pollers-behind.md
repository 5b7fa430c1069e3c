# The disk put pollers behind

This is `tf-two-small-pollers-fall-behind` and `specs-full-disk-starves-prometheus`, with H7 and part of K90. **Found by** testers.

**How it showed.** Two pollers of single samples on one host, or a distant one, fell a minute behind, and a dead line read healthy. So did Prometheus with a full disk, or with a relay whose syncs took 3 s. A disk that hung blinded its collector for good.

**Cause.** Each write waits for its sync. [The way out](edge-single-sample-poller-falls-behind.md) was open only to small writes, from a lone and near poller, on a collector.

**Fix.** One rule, for each connection. If the disk has held it up, its samples have got later since, and a write has missed its window, that write gets 400 at once. A refusal counts as a wait.
To count by address was tried. A poller with a backlog then seemed to fall behind, since another's samples were fresher.
A relay waits only for a write with a new series, or with a changed value that does not come on a beat.

**Test.** `TestNoDiskPutsAPollerBehindAndAQuickOneConfirmsAll`. H7 was not run on a real relay.

**Cost.** Such a poller drops those writes. They are tested, but a crash before their sync loses them. A backlog that is catching up is now confirmed, where it was refused.

**What is left.** A disk that hangs holds a poller up for a minute first, and a change of state does until it is saved. Telegraf's rebuilt batches (H8) are still not known for repeats.
