# Pacing a fleet by load

## The problem

Collectors stretched their waits by the number of aggregators, which says nothing about load. With five, a collector that was turned away asked all five again within 2 s.
A refusal costs about a quarter of a millisecond, so 24,000 collectors could keep five aggregators refusing for ever.

The collector could not do better. An aggregator that is down and one that is overloaded looked alike, and need opposite answers: go elsewhere at once, or stay and wait.

## The options

| option | why not, or what it gave |
| --- | --- |
| Always wait as in a large cluster | It slows every failover of a small one. |
| Stop accepting, and let the kernel drop connections | Peers and readers share the port. |
| Name a time at which to come back | It needs an estimate of the pace, which is worst in the rush. Liars could book the calendar full and never come. |
| Say `Queued` or `Full`, in one byte before TLS. The collector keeps its place, and doubles its wait (chosen) | The queue stays full, so no estimate is needed and no core is idle. |

Only the last was built. It replaces the stretch by cluster size, the stagger of spare links, and the special cases for large clusters.

## Measured

24,000 collectors start at once. Five aggregators share **two** cores, a fifth of what full size is given for half as many. One run each, on a 32-core virtual machine that other work shared.
The loads differ, so trust the refusals more than the times.

| | load | links of 72,000 | refusals | 99% of collectors heard |
| --- | --- | --- | --- | --- |
| Cold start, before | 100 to 118 | 7,930 after 95 s | 371,000 | never |
| Cold start, after | 55 to 103 | 68,865 after 90 s | 73,000 | by 33 s |
| All aggregators restart, before | 59 to 107 | 38,858 after 88 s | 798,000 | not seen |
| The same, after | 133 to 270 | 41,442 after 89 s | 315,000 | by 82 s |

With a core each, the earlier build did not stall on this machine: it had all links in 28 s.
So starved a cluster still holds elections during the rush, 20 of them in the last row. Collectors of 0.4.0 do not ask for the bytes, and are paced as before.

## Wrong guesses

- The first version forgot its back-off when a dial timed out. An aggregator that is far behind does not even accept, so a restart still cost 380,000 refusals before the aggregators found each other.
- It also backed off from any aggregator that was full. But one with no leader fills up however idle it is, and after a long partition it would have been found up to 72 s late.
  Such an aggregator now counts as overloaded only if its refusal took over 0.5 s.

## Tests that changed

The two tests of a large cluster in `uplink/rush_test.go` keep their limits. Their aggregators now say that they are full, where the cluster's size used to imply it.
