# What a relay keeps, and what a connection may change

## The problem

Twelve cases had two causes. A relay could not tell a dead series from a state that never changes, so it kept both or dropped both.
And each connection made a collector's series afresh, forgot its states, and took the relay's for news. Every edit ends a connection.

## Which series are dead

| option | why not, or what it gave |
| --- | --- |
| By the age of the last sample, as before | That is exactly a steady state. |
| Members tell the relay which series are states | Not built. A liar could protect or condemn any series, and the word would have to be saved. |
| The cluster's config goes to the relay | Not built. A collector may have its own, and a config may come after the states. |
| By what the samples show (chosen) | A series that came eight times on a beat, unchanged or with values that no state has, is polled. Only that kind expires. |

A state goes only when it has been replaced twice, or is in the middle of a long run on a crowded line. The second is counted and logged.

For "replaced" I first kept the stopped polled series as a witness of the change of labels. It was quadratic in a line's sessions, and 14 of 60 seeds gave a new collector a false alert, since a pod seldom lived for eight polls.
Comparing with the labels that are polled now needs no witness. The relay only marks such a state, because a member's config may declare the label.

## What a connection does

The member keeps each series, and the last sample that it had of it. A line whose held states match those is left alone, which is nearly every line at an edit.
Any other line's states are rechecked under one lock. A value that the test has is no sign of life.

The relay could have said whether the stream was unbroken. But a line can leave and return, or its node get a new term, with no gap in the queue. The comparison covers all of those, and works with a relay of 0.7.0.

Members share an opening for 5 s, so it can be older than what one of them has read. A fresh opening for each would let a liar hold the relay's lock. So the member folds the samples in between into the held values.

Sending only the new lines' values at an edit would save reading all. It needs a request from the member, and was not built. At 340,000 series an opening is some megabytes.

## The guard

`TestOneMemberBehindARelayGivesTheDirectVerdicts` gives two tests the same writes in simulated time, one through a real relay and stream. It found two bugs that need no relay:
a second change of labels revived the state that the first had replaced, and so did a repeated write.
It also found that the relay could take a renamed state for replaced by its old labels, while those were still polled.
Seeds 0 to 399 were used in the work, and one fails: in 280 a member that has missed three polls of a flapping link is still blind 15 windows later. I did not find out why.
Of the unused seeds 1000 to 1999, 997 pass. In two a member is blind in that same way. In the third it alerts in the first window after its pollers' pause, while the direct test is still blind.
It has one relay and one member. Three relays, Kafka and moves are not in it.
