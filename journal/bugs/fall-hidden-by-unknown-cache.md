# A collapse of traffic read healthy until its cache was known

**Found by** the project's own tests.

**How it showed.** A fall to a tenth was healthy in up to 83 windows.

**Cause.** Uneven polls of a cache look like noise of the size of the level.

**Fix.** Young, steady traffic that stays under a fifth of its level has no verdict unless it alerts.

**Test.** `TestAFallIsNotHealthyWhileAQuickCacheIsUnknown`.

**Cost.** It is blind, and does not alert, until the cache is known. Its first few polls still read healthy.
