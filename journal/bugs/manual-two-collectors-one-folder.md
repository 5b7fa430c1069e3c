# A second collector could run on the folder of a running one

Found by the tester of the manual. 0.5.0 has it too.

**How it showed.** The error for a taken port advises `--listen`. With that, three fed collectors were each started twice. A dead link then alerted in 1 of 10 windows, against 10 of 10 without them. After the next restart they listened on the wrong ports, and all lines were blind.

**Cause.** Only its port kept a second collector out. That had no samples, and its empty reports raced the true ones. It also overwrote the files in `data/`.

**Fix.** The command locks the data folder before it reads it. It waits up to 5 s for a collector that is stopping.

**Test.** `TestASecondCollectorLeavesTheFolderOfARunningOneAlone` and `TestACollectorWaitsForOneThatIsStopping`. The real run now alerts in 10 of 10 windows.

**Cost.** None. A copy of the folder is not kept out, and nor is a collector of 0.5.0.
