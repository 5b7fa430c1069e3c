# K28 to K33: the admitted limits of the guards

**Found by** the project's own audit. These verdicts come from reading the code and the manual. Nothing was changed for them.

| entry | verdict |
| --- | --- |
| K28: a cut-off aggregator serves a revoked token | It cannot hear of the revocation. Reads end after 10 minutes. `alone` is not the default. Committees and backups are refused at once, also with `?stale=true`. `status` and `vouch` stay open with no limit, since a cluster without a majority is revived through them. |
| K29: a stolen folder signs tokens and shows committees | Outside the model, in which collectors are taken over and aggregators are not. `rekey` and a rotation end both. |
| K30: `renew` leaves the old certificate valid | A stolen collector's key makes one of the assumed liars, and `revoke` ends it. An aggregator's is outside the model. |
| K31: the feed is not encrypted | By default it listens only on loopback. |
| K32: liars share an address, a link or a core | Floods of JSON stay within the shared budget: see [the reports of 1e-320](bug-stress-liars-stall-with-json-reports.md). A liar can still slow its neighbours' new connections. A full network link cannot be cured by the program behind it. |
| K33: three weak guards | `vouch` now refuses an attempt older than 5 s, and `forgetCertificates` is gone. The refusal at 256 MiB is for operators' changes, and still has no test. |
