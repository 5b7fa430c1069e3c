# A line that 0.5.0 retired takes a shared address for itself

**Found by** reading the code.

**How it showed.** Only in a test. Two lines shared an address, and one was retired before the upgrade. It was put back with that address, and displaced the other. So the other's answers would have vouched for it.

**Cause.** A returning line keeps its old claim if it is marked as sharing. The upgrade marked only active lines.

**Fix.** It marks retired ones too. No release has logged that command.

**Test.** `TestALineThatWasRetiredUnmarkedReturnsAsItWouldNow`.

**Cost.** Two more passes over the facts, once in a cluster's life.
