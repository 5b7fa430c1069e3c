# Replicas stored different counts of observed windows

**Found by** a model that read the code.

**How it showed.** Only in a test. A replica that started amid over 32 wholly blind windows stored another count than its peers. No answer differed.

**Cause.** A shortcut for long outages skipped the count, and rested on a number that is not stored.

**Fix.** The shortcut counts the window too.

**Test.** `TestAReplicaThatStartsAmidBlindWindowsStoresTheSameFaults`.

**Cost.** Each window of a long outage copies the list of blocks: 2,000 pointers at 2 million lines.
