# A fault that a late alert began did not reach mergers, or a returning line

**Found by** a model that read the code.

**How it showed.** Only in tests. Collectors behind mergers heard of it a window late. A line that had been retired and added again never got it, so its broken level could be learnt as normal.

**Cause.** Bulletins were made again only for a list of causes, which lacked late alerts. And a fault was copied to a new id only when the edit committed.

**Fix.** Bulletins are made again whenever the faults differ. A late alert also marks the line's newest id.

**Test.** `TestMergersAreToldOfAFaultThatALateAlertBegins`, `TestALineThatIsBackGetsTheFaultOfALateAlertOnItsOldID`.

**Cost.** Mergers' bulletins are worked out after each late commit too.
