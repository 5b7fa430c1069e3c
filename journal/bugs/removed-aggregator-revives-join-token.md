# A removed aggregator's key revived expired join tokens

**Found by** a model that read the journal.

**How it showed.** Whoever had an expired token and an aggregator's key could sign a certificate and have it renewed, even after that aggregator's removal. That replaced the true collector's key.

**Cause.** Any aggregator's signature counted as proof that the token was used in time.

**Fix.** It counts only while that aggregator's certificate does. A key that is pinned needs no such proof, so a removal shuts out no collector.

**Test.** `TestARemovedAggregatorsKeyRevivesNoExpiredJoinToken`. A [present aggregator's key](present-aggregator-revives-join-token.md) came later.

**Cost.** A collector needs a new token if its pin is lost everywhere, and its certificate's signer has been removed or renewed.
