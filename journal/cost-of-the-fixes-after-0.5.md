# What the fixes after 0.5.0 cost a sample

Several of them touch every sample: the marks of dropped ones, the slow faults, and a graph's mean. They were timed together, alternately with 0fa74a9e on an idle machine:

    go test ./internal/collector/detect -run '^$' -bench '^BenchmarkWindow$'

| commit | runs of each | 0fa74a9e, ns a sample | that commit |
| --- | --- | --- | --- |
| 016c969c | 3 | 204 | 231 |
| a5e58d0e | 3 | 225 (214 to 281) | 331 (282 to 331) |
| 549b22b6 | 5 | 229 (196 to 239) | 254 (218 to 275) |

The last has the most runs, and all of the second's changes. So the cost is about a tenth. The second's higher figure was not repeated, and is not explained.
