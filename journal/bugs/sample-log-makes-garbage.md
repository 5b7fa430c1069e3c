# The log of samples quadrupled a fed collector's cost

**Found by** the second tester of the feeds. It came with [the log of open windows' samples](crash-loses-open-samples.md).

**How it showed.** In `lab/kafka -seconds 20`, a sample by HTTP took 3.20 µs (3.14 to 3.23), where it had taken 0.69 (0.54 to 0.74). Those are medians of three, timed alternately on an idle machine. And when a write of the log hung, a collector grew from 25 to 85 MiB.

**Cause.** Each write made a new buffer, and each window a new map. A collector gathers its garbage whenever its heap has grown by 5%. A million samples could wait for the disk.

**Fix.** Both are reused, and a quarter as many samples may wait. A file also takes no more pages once a write to it has failed.

**Test.** `TestTheSampleLogReusesItsBuffers`.

**Cost.** Timed in the same way, a sample takes 1.03 µs (1.03 to 1.11), against 0.66 (0.57 to 0.71) before the log. With a hung write the collector grows from 26 to 38 MiB.
