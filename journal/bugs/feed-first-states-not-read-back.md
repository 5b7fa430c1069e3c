# A line's states were not read back from Kafka, and it read healthy

A tester found `feed-first-states-not-read-back` and `feed-new-node-not-read-back`. The other rows came from the random test that was written for them, and from reading the code.

| how it showed | cause |
| --- | --- |
| A dead link among a committee's first lines with on-change states read healthy for good. | The past was read again only if such a state was already known. |
| So did one that an edit gave another node. | Only a new list of lines began a reading, and the old node's "up" stood. |
| A new line read healthy while its state lay in a partition with none of its other samples. | It waited only for the partitions in which it had been heard. |
| A dead link read healthy until its last "up" was read. | Its "down" ended the wait, and it passed for an unused port. |
| With no hash, a former node's "up" ended the search. | Any state did. |
| A line that gNMI streams was not sought if all other lines' states were repeated. | Nothing was thought to be lacking. |
| At a start, one partition's old "up" was believed while another caught up. | Any state ended the search. |

**Fix.** [One scope](../kafka-scope.md) says since when each line's and each node's records have been kept, and the past is read whenever it widens. A line that moves to a node whose records were passed over has its states forgotten.

**Tests.** `TestNoEditHidesAStateInKafka`, which is seeded and random, and the stories beside it in `kafka_edits_test.go`.

**Cost.** A collector with no on-change states now reads 8 MiB of each partition when it gains a line. A new line can be blind for longer: for an hour at most if it has an unused port, or only a former node's state. A line that is listed on a node which has yet to say anything of it is blind until that does. `kafka.json` is now version 5, and version 4 opens as it is.
