# An outage while Alertmanager was away paged nobody

**Found in** the manual, which listed it as a limit.

**How it showed.** An incident began and ended with no Alertmanager in reach.

**Cause.** A notice began only if it could be sent.

**Fix.** A page is committed anyway, and later fires and ends. It is dropped if it was acknowledged, silenced or merged first.

**Test.** `TestAPageThatCouldNotBeDeliveredIsSentLateUnlessSomeoneKnows`.

**Cost.** All such pages come together when Alertmanager returns.
