# An upgrade stopped the alerts of links that were down

Found by the tester of the operator's tools.

**How it showed.** Of 40 links that were down under 341c992, 28 or 29 went blind.

**Cause.** The migration asked whether a link's old level was exactly that of up. It was a running mean, which the failure had moved.

**Fix.** A link has worked if it was alerting, or its level rounds to up.

**Test.** `TestALinkThatWasDownInVersion2HasWorked`.

**Cost.** None.
