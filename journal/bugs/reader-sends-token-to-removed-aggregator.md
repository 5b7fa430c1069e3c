# A reader sent its token to a removed aggregator

**Found by** a reviewer, among the known issues.

**How it showed.** Each run of a command picks one of its addresses at random. With an old `ca.pem`, one run in three gave its token to the thief of a removed key.

**Cause.** A client learnt of removals only from answers, and sent its token with its first request.

**Fix.** Once it has its first connection, a client asks one or two of its other addresses for `/healthz`, with no token. Their answers carry the proof.
It then shows them its token, or its address would soon run out of handshakes.
The first attempt asked them all before it dialled. That more than doubled the dials to a silent cluster, which an older test caught.

**Test.** `TestAReaderWithAnOldCAFileSendsARemovedAggregatorNoToken`.

**Cost.** One or two more handshakes for each client. Its first request waits for those, for 0.25 s more if one is silent, and for 1 s if all are.

**What stays.** A reader that reaches only the thief cannot tell it from a last survivor. Short certificates would not help, since a survivor's would run out too.
curl and browsers read no proof: `TestKnownIssueCurlAndBrowsersTrustARemovedAggregator`.
