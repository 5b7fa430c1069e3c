# What the fixes after 0.5.0 cost a sample

Several of them touch every sample: the marks of dropped ones, the slow faults, and a graph's mean. They were timed together, alternately with 0fa74a9e on an idle machine:

    go test ./internal/collector/detect -run '^$' -bench '^BenchmarkWindow$'

| commit | runs of each | 0fa74a9e, ns a sample | that commit |
| --- | --- | --- | --- |
| 016c969c | 3 | 204 | 231 |
| a5e58d0e | 3 | 225 (214 to 281) | 331 (282 to 331) |
| 549b22b6 | 5 | 229 (196 to 239) | 254 (218 to 275) |

The last has the most runs, and all of the second's changes. So the cost is about a tenth. The second's higher figure was not repeated, and is not explained.

## All of them

These are three alternate runs each, on an idle machine. The demo had 100,000 lines, 600 collectors and 20 windows of 1 s.

| | 0fa74a9e | 9eee0517 |
| --- | --- | --- |
| `BenchmarkWindow`, ns a sample | 234, 214, 202 | 306, 245, 245 |
| The demo's median set, ms | 93, 92, 92 | 92, 92, 92 |
| Its aggregators' core-seconds a window | 0.45, 0.47, 0.44 | 0.55, 0.47, 0.45 |

## The sync of samples, and the count of suspensions

| | a327eeb4 | 9eee0517 |
| --- | --- | --- |
| `BenchmarkAFedWindow`, ms | 89, 98, 78 | 103, 102, 80 |
| `BenchmarkWindow`, ns a sample | 365, 303, 274 | 317, 242, 216 |

The runs differ by more than the commits do. A real disk's sync adds to each write: see [that bug](bugs/power-cut-loses-confirmed-samples.md).
