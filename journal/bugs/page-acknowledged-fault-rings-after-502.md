# An acknowledged page rang when Alertmanager returned behind a proxy

**Found by** a tester of 0.7.0, as the case `page-acknowledged-fault-rings-after-502`.

**How it showed.** A fault was acknowledged and repaired while Alertmanager was down and its proxy answered 502. It paged when Alertmanager was back.

**Cause.** Any status of 500 or more counted as a post that may have arrived. Such a page fires again, so that it can be ended.

**Fix.** A request for Alertmanager's status goes beside the posts of a page that nobody can have had yet. If both get the same 502 or 503, Alertmanager was down already.
At first their texts had to be the same too, which a request's id spoilt (`v3c-502-with-request-id-still-rings`). Only Alertmanager's own text for a timeout now leaves the doubt.
Asking first would have cost every page a round trip. Holding a page back until that request works could lose it.

**Tests.** `TestAnAcknowledgedPageStaysQuietWhenAlertmanagerReturnsBehindAProxy`, which was a known issue.
`TestAPageThatRangThoughItsPostFailedEnds` succeeds `TestAPageThatRangThoughItsPostFailedEndsAfterACrash`, which wanted the opposite for the same answers. A second reader checked that change.

**Cost.** One small request for each wave of new pages. If a proxy passes every request and loses every answer, and Alertmanager then crashes, an acknowledged page stays open at the pager. It used to ring again and end.
`TestLimitAPageStaysOpenIfAProxyLostEveryAnswerAndAlertmanagerThenCrashed` shows that Quorvet cannot tell that from an Alertmanager that is down.
