# `verify` ignored addenda

**Found by** reading the code.

**How it showed.** It passed replicas that differed in an addendum.

**Cause.** It compared only what has a digest.

**Fix.** A third walk hashes the addenda, up to each replica's first window that can still get an alert. It is apart from the late lists' walk, since an open addendum would otherwise keep a horizon of lists from being compared.

**Test.** `TestVerifyTellsReplicasApartByAnAddendum`.

**Cost.** `verify` reads the late lists' links twice.
