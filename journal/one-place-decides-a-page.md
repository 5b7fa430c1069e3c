# One place decides a page

## The problem

The tracker opened incidents, and the notifier read old windows to decide whether a silence still excused them. Five known issues came from the two disagreeing, two of them missed pages.

So did a ticket that was once lost while its incident recovered. The notifier read an incident as open, the tracker then committed its recovery, and the notifier read its lines. It found none that was unwell, and muted it again.
Holding the notifier between those two reads shows that in the former code.

An acknowledged power cut also hid a fibre that was cut meanwhile, since the same lines went on alerting.

## Silences

The tracker mutes an incident by the clock, and releases it if ten lines are down a minute after its silence. Mutes are part of its command, so no reader sees an incident without its mute.

| option | result |
| --- | --- |
| Let every silence last a minute longer | Not tried: a new cut in that minute would wait too. Only lines that failed under the silence get the minute. |
| Leave muting by the clock in the notifier | Not tried: the tracker would have to read the mutes back in each window. The price is that a silence waits for a tracker that is stuck. An acknowledgement does not. |
| Leave the last few lines in the muted incident | Not tried: 8 of 12 are too many to be a remnant, so they would never get a ticket. |
| Hand those lines over, and let the repaired ones go | Tried. The repaired ones' recent alerts opened three needless tickets. They now open nothing. Chosen. |
| After an outage of the cluster, wait a minute whatever is down | Tried. The replay showed tickets that waited for nothing. Only blind lines make it wait now. |

The same 400 random stories of 160 windows were then played through both builds, on seeds that had not been used. They had cuts, weak faults, blindness, silences, lifts, elections, short outages and a lag.
The former build sent 1,781 pages, and this one 1,635.
A page or ticket counted as owed where the former build had it firing, for a port that had been down and unsilenced for seven windows. Of 99,255 such windows, 8 lacked it.
Those were one blind port, whose page and ticket came four windows late, as the cluster had just had an outage.

## Causes

Collectors are asked for all the reasons of 16 lines of each page, every third window, beside the tracker's work.

| option | result |
| --- | --- |
| Compare each line's first reason with the incident's | Not tried: a failed probe can come first before and after, and a slow poll can change the order. |
| Take every reason of the first sample for a known cause | Not tried: one lost dying gasp would make loss of signal known. A metric needs a third of the sample, and a code most of those. |
| Have collectors say which metrics are states | Not tried: collectors of the last release must still be understood. A small whole number that most lines share is taken for a code. |

So a whole-numbered level under 256 that changes alike on most lines pages once more.
On three real aggregators and collectors, with windows of 0.5 s, the second page came 4.3 s after the power's return. The former build sent none in 30 s, nor did this one if the reason stayed.

## What is left

An outage of the cluster ends acknowledgements only from three minutes on. A shorter one can hide a repair too, but ending them after each would repeat every taken page.

## Cost

`BenchmarkCost` gave a storm's windows a mean of 79 ms, against 72 ms before, in one run each on a busy machine.
A storm on 2 million silenced lines takes about 50 ms a window, against 10 to 15 ms once it is released.
