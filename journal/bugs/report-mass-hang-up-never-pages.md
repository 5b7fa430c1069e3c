# A node whose sessions all hung up never paged

**Found by** two testers, as `report-mass-hang-up-never-pages` and `specs-hang-up-is-taken-for-power`.

**How it showed.** A failed wholesale node, or a port that sent nothing to its modems, ended its sessions with `User-Request`. That made one warning of a power cut.

**Cause.** The profile gave that code the same cause as a dying gasp.

**Fix.** It is a `hangup`. Its line is still off, but collectors say so when they are asked. A power incident is critical once enough lines for a page, on ports where nothing else says power, have hung up or alert.

**Test.** `TestManyLinesThatHangUpAtOncePageUnlessSomethingElseSaysPower`, `TestAPowerCutDoesNotPageForTheHangUpsBeforeIt`, and two rows of `TestAMinorityCannotMakeAFaultWaitForItsCause`.

**Cost.** The leader asks about up to 128 lines of each power incident as it grows, and once a minute. Modems that a carrier shuts down together now page, unless they are silenced. It takes most of a committee upgraded.
