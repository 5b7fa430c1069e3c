# Evidence and suspects' scores died with one owner (K5)

**Found by** the project's own audit and notes.

**How it showed.** After an aggregator restarted, its committees had no recent evidence.

**Cause.** It alone had their reports.

**Fix.** [The second owner has copies](core-known-k2-report-lost.md). It answers for evidence, and scores them for suspects, as it does any report.

**Tests.** `TestAClearFaultOutlivesACollectorAndItsOwner` reads the evidence after the owner's death.

**What is left.** Both are still only in memory, and go if both holders restart.

**Cost.** That of the copies.
