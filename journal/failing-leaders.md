# Failing leaders, and reports that went astray

[The stricter audit](audit-excuses.md#the-runs) left nine deferred late lists and one needlessly blind line.

## Each leader waited for the one before

The logs showed elections of 0.05 to 0.2 s, so they were not the cost. A new leader makes its own last call, and waits up to 2 s for every aggregator that is not silent.
Between windows it takes 2.5 s to be silent. So each leader waited the full 2 s for its dead predecessor. In `rekey`, three leaders in turn used up the 5 s from the cutoff to the deadline.

Now, once a list is 2 s past its cutoff, the leader goes on without an aggregator that has said nothing about it for 0.4 s since the call. Most must have answered, so that one owner of three is among them.
The list then says that it is incomplete. The first leader is as patient as before.

`TestLeadersThatFailInTurnDeferNoList` freezes one leader after another from the cutoff on, with elections of 0.3 s. The times are from the close to the final list.

| each leader lasts | before | after |
| --- | --- | --- |
| 0.5 or 0.7 s | 13.6 and 14.4 s | 12.4 and 12.0 s |
| 0.9 to 1.9 s | 15.2 to 17.2 s, all six deferred | 12.0 to 12.6 s |
| 2.1 to 2.5 s | 12.4 s | 12.0 s |

| other option | outcome |
| --- | --- |
| The same, without waiting for most | It lost a clear fault when three aggregators were 1 s slow (`TestANewLeaderWaitsForMostHolders`). |
| Quick heartbeats after the cutoff | Not built: a deaf or restarted aggregator has heartbeats, and no request to answer. |
| Wait a share of the time that is left | Not built: by arithmetic, leaders of about a second still use up most of it. |

Leaders that each last under half a second can still defer a list, if that goes on until the deadline.

**Found on the way.** The last call does not ask for reports that a live aggregator holds. If that one had frozen a second before, nobody asked for them, and a clear fault
was lost. The list did say incomplete. A request that names a seat for the first time now starts the last call anew. Liars cannot cause that, as only a lost holder makes the seats more.

## Reports that went to a dead owner

In `widening`, the lists of blind lines show which reports the set lacked. In the window before the break only one pair fits, and it fits the break too: the two collectors that had just
joined the committee. An aggregator had lost power 8 s before they joined. The likely path is an idle link to it, which takes 5 s to fail once it is used. In seed 205017 the set lacked three liars' reports.
None of the three had sent anything at the close after their owner froze. Neither record shows the links themselves.

The standby did ask them, but at 80 ms, in the step in which it sent its view. It now asks before the close, if the owners before it are silent or were in the last 10 s.
That covers an owner's return too. It costs one small frame for each of those collectors in each such window, and a second merge for 10 s after a return. It was not measured at full size.

| other option | outcome |
| --- | --- |
| Wait for the replies | Not built: liars who withhold would add 0.12 s to every window while an aggregator is down. |
| Ask at the close | Not built: 2,400 writes in the middle of the rush. |
| Ping idle links more often | Not built: it costs every calm window, and only shortens the gap. |

With the checker's 10 s of allowance taken away, 6.5 simulated hours of failing aggregators broke `not-blinded` in 6 windows without this and in 4 with it, which is too few to tell apart.
`TestAStandbyHasTheReportsThatGoToASilentOrReturnedOwner` shows the gain: two blind lines before, and none after. The allowance stays.

Seed 207019 is another matter. Its set lacked two honest reports after 0.2 s, with no fault and 0.1% loss. If both were lost packets, no aggregator had them, and to wait longer would let liars do the same.

## The runs

At 9418207, once each, on a shared 32-core machine whose load was about 30 to 110. No rule was changed.

| run | result |
| --- | --- |
| `scenarios --seed 559385` | All 11 passed. |
| `chaos --seed 559385` | Passed, with 1,728 faults and 8,889 windows. |
| `mutants --seed 559385` | All 14 were caught. |
| `simulate --seed 205010 --hours 20` | Passed, with 1,386 faults in 21.7 hours. |
