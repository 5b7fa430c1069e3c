# Sign-on lost nested groups, and called an outage a refusal

**Found by** a model that read the code.

**How it showed.** A person whose groups were at a nested path of userinfo was refused, if the ID token had the outer object without them. A 503 from userinfo or the provider's keys became a 403.

**Cause.** The two sets of claims were merged only at the top. Only the exchange of the code knew of outages.

**Fix.** Each wanted claim is taken by its whole path, from the ID token first. An outage after the code is spent gives a 424 that names it. A 503 would send clients to the next aggregator with a code that no longer works.

**Test.** `TestGroupsAreReadAsEachProviderSendsThem` and `TestAnOutageAfterTheCodeIsSpentIsCalledAnOutage`.

**Cost.** None.
