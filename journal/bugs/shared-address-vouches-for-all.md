# One answer from a shared address made all its lines healthy

Found in use at 0.5.0.

**How it showed.** Eight lines had one address, as behind a carrier's NAT. With one modem dead, all eight read healthy.

**Cause.** Lines that were given an address by the same edit all owned it.

**Fix.** The table marks them, and their collectors report only a clear fault for those that are probed. Lines that are only fed are judged as before.
A new command, `MarkSharing`, starts the marks, so that earlier commands replay as they did.

**Tests.** `TestAnAnswerFromASharedAddressVouchesForNoLine`, `TestSharedAddressesAgreeWithAPlainModel`.

**Cost.** Such lines are blind while the address answers. A collector of 0.5.0 takes them for displaced, so it leaves them blind even if they are only fed.

**Still open.** Lines that differ only in their ports share nothing for a TCP probe, but do for a ping: `TestKnownIssueAPingVouchesForEveryPortOfOneAddress`.
