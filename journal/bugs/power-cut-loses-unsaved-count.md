# After a power cut, a fault could pass for drift

**Found by** a reviewer, in what the project's own documents admitted.

**How it showed.** A gauge fell while its collector was down for two windows. With the count of unsaved windows lost, that looked like a long silence, and the new level read healthy.

**Cause.** The count was not synced, and a missing one stood for none.

**Fix.** It is synced. If it is missing or damaged, the most is assumed.

**Test.** `TestAFaultAlertsThoughAPowerCutHasLostTheCountOfUnsavedWindows`.

**Cost.** One small sync every 10 s.
