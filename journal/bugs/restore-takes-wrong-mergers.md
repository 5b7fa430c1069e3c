# A restore took its mergers from the wrong place

Found by reading the code, and then shown by the test.

**How it showed.** `--folder-members` ignored a merger's new address.

**Cause.** The first leader chose the mergers, from its own folder, and only if the replicas had changed.

**Fix.** The restore itself takes its folder's mergers and sites, if and only if it has that flag.

**Test.** `TestARestoreTakesTheFoldersMergersOnlyIfItIsToldTo`.

**Cost.** None.
