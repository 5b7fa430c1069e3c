# Removing a damaged doubts.json turned a faulty line healthy

Found by the tester of the collector.

**How it showed.** The collector asked for the file to be removed. It then trusted baselines that it had learnt during a fault.

**Cause.** A missing file was read as one with no doubts.

**Fix.** Baselines with no [matching doubts](edge-crash-between-files-loses-doubt.md) are all in doubt.

**Test.** `TestBaselinesWithoutTheirDoubtsAreAllInDoubt`.

**Cost.** The collector must then ask for its faulty lines' baselines.
