# The record missed new tokens, new keys and who set an address

**Found by** a reviewer, in what the manual admitted.

**How it showed.** A new operator's token read the committees, and `activity` never named it. `rekey` left no trace. Of three edits in a row, the record named only the first one's line.

**Cause.** Tokens and keys are made offline. Frequent edits share an event, which only counted their lines.

**Fix.** An aggregator records a token at its first use, and a key when it first reads it. The event's key is a digest of the credential, so all aggregators make one event between them.
Having `admin token` tell the cluster would have missed the tokens that matter, those that a thief makes.
A shared event lists the lines that separate events would have named, and comes early when it is full.

**Tests.** `TestANewTokenIsOneEventWhereverItIsUsed`, `TestEachRekeyIsOneEvent`, `TestFrequentEditsRecordWhoSetEachAddress`.

**Cost.** A token's first request waits for one commit, or for 2 s if there is no majority. The record grows by a line's name for each edit: by arithmetic, 15 MB for a million single edits.
A key whose two steps both reach every aggregator while it is stopped gets no event, though the named tokens under it do.
