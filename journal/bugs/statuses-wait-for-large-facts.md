# A put of every address made collectors drop their links

Left open by [an earlier fix](large-edit-floods-links.md), and seen again in [a run at full size](../size-last-runs.md).

**How it showed.** Links timed out 4 s after the put was applied. The fleet's handshakes then kept the voters short of processor time for minutes. Five windows were deferred, and a voter took 1,604 MiB.

**Cause.** A Status waited for its committee's frame of addresses, and a voter makes about 290 of those in turn. Each then went as plain JSON over all three links of every member.

**Fix.** A Status never waits for facts of over 100 lines. It names the revision that its link has carried, and the facts follow. They are compressed, in a frame of kind 34.
A spare link does not carry them. Its second Status names their revision, so a collector that still lacks them fetches.

**What failed.** Compression and sparing the third link were not enough: two windows were still deferred.

**Tests.** `TestAStatusNeitherWaitsForLargeFactsNorOvertakesThem`, `TestAVotersNetworkCarriesALargeEditBeforeItsLinksTimeOut` (274 KB on every link before), `TestFactsOfAnySizeNeedNoFetch`.

**Cost.** A collector of 0.5.0 ignores the new frame, and [fetches instead](old-collectors-miss-large-edit.md). A small edit just after a large one still waits for its committee's large frame.
The simulated fleet, which uses no addresses, does not unpack these frames. A real collector does, on its own machine.
