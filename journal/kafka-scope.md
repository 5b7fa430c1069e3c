# When Kafka's past is read, and who waits for it

Three things decided that: whether the list of lines had changed, whether any on-change state was known, and a set of newcomers in each reading. [Two cases](bugs/feed-first-states-not-read-back.md) fell between them.

Now each line and each node has the generation since which its records have been kept, and each reading has the one that it began with. A reading tells of a line if it is at least as new. A line waits until each partition that may have its states has been read to the start by such a reading.

| problem | option | result |
| --- | --- | --- |
| Nothing suggests a state | Owe the reading until something does | Not built. A state beside only polled metrics would never be found, though a first start finds it. |
| | Always read the free 8 MiB | Chosen. An edit that only removes lines now reads nothing. |
| A line's node changes | Always forget its states | Not built. Correcting the inventory would blind a line for good if its record had expired. |
| | Only wait, and keep the old state | Not built. The wait ends after an hour, and the old "up" would then stand. |
| | Forget them if the new node's records were passed over since its last state | Chosen. |
| The old node's records | A floor in its partition | Not built. Undoing a wrong edit would leave the floor over the line's only state. |
| | Remember the node that it moved to | Chosen. |
| A later state in another partition | Read all partitions back to the state's time | Not built. A month-old state would cost a month of counters. |
| | Go on only if its key names another node, the line's other samples have left its partition, or a partition is catching up | Chosen. |

The random test first failed with "..AAAA". The guess was that a link's "down" had been found before its "up". That was a bug too, but this one was a former node's "up", and a third was hidden behind it.

Still open: with no hash, a state that has a key of its own, in a partition from before the topic grew, ends the search. A later one may lie deeper elsewhere.
