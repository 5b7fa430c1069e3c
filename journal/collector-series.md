# Two series under one name

**Problem.** A sample is named by a line and a metric, and real series have more
labels. `snr{line="L1",way="up"}` and `snr{line="L1",way="down"}`, or two replicas
of one Prometheus, would be tested as a single series that jumps between two
levels, or as a counter that keeps resetting.

| option | why or why not |
| --- | --- |
| Merge them | Silently wrong. |
| Make every label part of the metric | `instance` differs for each line, so no two lines would share a metric, and the test takes its tail from many lines. |
| Use the first, count the second as ambiguous, and hand over when the first misses a poll | Chosen. It costs 12 bytes a series, and a replica's failover needs no configuration. |

Only the last was built. Its weakness is a tag whose value changes with every
point: most such samples are dropped, and the log says that they are ambiguous.
