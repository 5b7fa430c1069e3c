# A power cut left a line blind, once its modem had been replaced

A tester found `vf-power-cut-blinds-replaced-modem`. It was in no release.

**How it showed.** The new modem sent a dying gasp, and came up again. Its line stayed blind.

**Cause.** The old modem's state was still a witness of the line's downtime. It looked like a link that had lately missed its poll, so the line might still have been off.

**Fix.** A replaced state is no witness. No cost is known.

**Test.** `TestAPowerCutAfterAModemWasReplacedEndsLikeAnyOther`.
