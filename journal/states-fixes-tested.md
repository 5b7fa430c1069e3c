# The fixes of states, signals and bounced work, tested by somebody else

The programs ran as processes in network namespaces, with windows of 0.25 to 1 s, on a very busy machine. Pages went to a real Alertmanager.

| story | result |
| --- | --- |
| Two subscribers sample a state, and its interface vanishes | [It read healthy](bugs/two-subscribers-hold-a-vanished-state.md). The fixes had caused it. Fixed. |
| Unchanged values are left out, and one line reconnects | [Another went blind](bugs/one-repeat-blinds-steady-signals.md). The fixes had caused it. Fixed. |
| A light stops, and its collectors restart | It read healthy for a poll. Fixed with the last. |
| A state's labels change twice | [A dead link read healthy](bugs/two-relabellings-hide-a-dead-link.md). Fixed. |
| A link is repaired under new labels | It goes on alerting. A known issue again. |
| Eight stories of silenced work that bounced its lines | [The fix did nothing](bugs/collectors-never-say-that-a-fault-has-paused.md). Now finished work pages nobody, a relapse pages in 1 s, and a dead poller 61 windows after the silence. |
| A light at exactly 0 dBm falls, and a dark one is repaired | [The fall now alerts](bugs/light-at-zero-reads-healthy.md), and the repair does not, as in 0.5.0. |
| A first sync with old dates and unused ports, then a crash | Held. |
| Errors are repaired during a move, among lines with rare errors | Held. |
| The cases of the fast clock, reconnections, queues' drops and unknown speeds | They pass. No other variant of the first or the last two was run. |

Not settled:

- A link that fails under new labels reads healthy for one window before it is blind, and may again after a crash. `/explain` then speaks of a lost change, and not of labels.
- A link that alerts is blind for one window when an unused port joins it.
- From reading: eight reconnections on a steady beat pass for polls, and a failure may be overtaken by a repeat from a clock that is fast by under a window.

## Changed tests

| test | verdict |
| --- | --- |
| `...AStateThatAloneChangesALabelsValue...`, made plain | Stricter for its story, but it left a repair under new labels unlisted. That is a known issue again. |
| `...BouncedItsLinesThreeTimes`, made plain | Stricter, but it makes up the collectors' answer, and left the silence's last minute unlisted. Each has a test now. |
| `TestKnownIssueAGaugeThatStopsMayLeaveItsLineHealthy` | Sound. The story that it lost is a plain test. |
| The names in `shipped_test.go` | They were only added to. |

Two limits are new, and nobody else has read their proofs: `TestLimitAChangeThatKafkaLosesWhileItsCollectorIsOffIsUnseen` and `TestLimitAFallFromExactlyZeroIsLearntWhereNoLinkIsUp`.

## Cost

`BenchmarkAFedWindow`, timed alternately on an idle machine, three times each: 82 ms (78 to 88) at 163f1d3f, and 82 ms (81 to 89) at 32896525.
