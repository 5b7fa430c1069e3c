# The network at a glance, and shared labels

## Counting by place

A console asks every 2 s, so no answer may visit 20 million lines.

| option | why or why not |
| --- | --- |
| Keep counts in the replicated state | Every replica would pay in every window, even with nobody looking. Not built. |
| Sum the incidents | Most blind lines are in none. Not built. |
| Count a window's lists on the first request, and keep the result | Chosen. It takes a step for each port, and for each line in trouble. |

`go test ./internal/aggregator/glance -run '^$' -bench . -args -lines 20000000`, with 100 silences, on a busy machine: 63 ms with 1% of the lines faulty, and 82 ms with all of them.
That leaves out reading the window. The result takes about 45 MB, and a region's nodes then take 11 µs.

Places are ordered by faulty and blind lines together. A late alert only turns one into the other, so a cursor that names its window gives each place once.

## A label that an incident's lines share

The leader works it out while the incident grows, and stores it. So the first page has it, and it stays true after the inventory has changed.
There is no index from a place or label to its lines, and I did not want to add one. The tracker samples instead: about 512 of the incident's lines, and neighbours
from the ids around its first. If the inventory is in no order, it finds too few there, and compares with the region or network.

Lines of other incidents are no neighbours. A cable that runs under two nodes makes two incidents, and each would otherwise hide the cable from the other.

Labels do not group lines. Six lines of one cable in six nodes are still six tickets.
