# The record check, repeated

A model that wrote none of the code or the rules ran `audit/outside/campaign.py` once, on 87528a76 with seed 7311. It had 30 quiet cores, and took 8 minutes. The runs had 2,514 simulated windows, and at least 4,973 on real processes.

**It failed: five of its twenty runs broke a rule.** No rule or load was changed afterwards, and it was not run until it passed.

| promise | cases | broken |
| --- | --- | --- |
| 1 and 2: decided once, durable and in order | 535,273 | 0 |
| 3: false alerts | 570,090 | 18 |
| 4 to 8, on real processes | 190,449 | 0 |
| The horizon | 3,564,176 | 0 |
| Mergers; relays; large edits | 20; 38,598; 1,652 | 0 |
| Clocks | 3,419 | 1 |
| Causes | 81,968 | 1 |
| Places | 2,462 | 34 |

Promise 3's rules judge each alert. The mean share of false ones in the run that broke them was 1.5%, within the promise's 5%.

| run | what broke | cause |
| --- | --- | --- |
| `one-relay` | A line that had only lost its power alerted for nine windows, and got a ticket. | A relay's backlog held both the loss and the return, and only its first window was excused. **Fixed** in 18205b1f, with a test. |
| `one-relay` | Nine more alerts on lines, and 34 on places, came after their repairs. | Inferred from samples of them: a backlog with a finished fault is tested when it comes, and a port's finding stands while it has no samples. Open. |
| `simulated-places` | `not-blinded`: one committee's 333 lines were undecided in one set, and its late list was complete. | Inferred: the leader dropped large packets, and three liars' floods made every owner's message too large. It stood aside 1.5 s later. |
| `clocks` | One `status`, 14 ms after a restart of all voters, lacked the warning of a wrong clock. | Inferred: an aggregator gives no offset until it knows the cluster's time. |
| `simulated` | `in-force` | The checker's. A line was retired and put back within one window, so it took the third window for the fourth. |
| `members` | The cluster refused to serve. | The load's. It wiped two of three voters within a second, which the guarantees exclude. |
