# A collector's lock held up the renewal of its certificate

**Found by** the tester of [that lock](manual-two-collectors-one-folder.md). No release has it.

**How it showed.** A joined collector ran with its own folder as `--data`. A renewal by `--join-only` then hung, and so did a second start. Its own renewal takes the same path.

**Cause.** It held the lock of its data folder for as long as it ran. Joins and renewals wait for the lock of the collector's folder.

**Fix.** It locks the file `collector.lock` in the data folder.

**Test.** `TestARunningCollectorHoldsUpNoRenewal`.

**Cost.** Deleting that file lets a second collector in.
