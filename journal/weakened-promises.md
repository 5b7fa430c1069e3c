# The promises that 4fb5333 had weakened

A review of 4fb5333 found 29 promises that its manual had narrowed. This is what became of each. "Listed" means that the README has it under "Known issues".

| promise | now |
| --- | --- |
| Decided once | Holds while under half of the voters have lost data. No replicated log can do more. Whole folders that all go back are listed. |
| The promises hold through any crash or clock | The same limit. Two wrong clocks of five are now tested. |
| At most 5% false alerts | Needs valid p-values, and so a statement of what is healthy. The made-up lines that broke it pass. The false alerts that remain are listed. No real carrier's lines were tried. |
| Healthy lines get valid p-values | Restored for all stories of `lab/trial` on the seed in CI. One story fails on one other seed. |
| Published in 15 s, or deferred | Without a majority nothing can be committed, so the label must come afterwards. Labels that are read late are listed. |
| A tenth of the collectors may lie | No placement with committees of 21 withstands an attacker who knows it. |
| Liars cannot hide outages | Holds for clear faults. A weak fault is near the threshold, where the loss of any vote can decide. |
| Lines are placed by a hash | A keyed hash makes every draw. That placement also [depends on the order of changes](bugs/placement-depends-on-history.md) is listed. |
| No clear fault is hidden | A report now has two copies. It is lost only with its collector and both holders. |
| Blindness never reads as all clear | Restored after crashes. Faults that are learnt with no reserve are listed. |
| No dead site holds up a window | Restored up to 80% of the fleet, at a wait of 2.5 s. More is listed. |
| A late alert is committed at once | The delay of 10 s was not seen again at small size, and its cause is not known. |
| All serve within 20 s of the last fault | Listed: two restarts with one voter down. |
| A corrupt block is repaired | Restored, also if every voter has one, unless it is the same block. |
| The targets for latency | Not restored. The fixes cost more time. |
| The targets for cost | Not restored. The fixes cost more memory and processor time. |
| A fault keeps alerting across a move | Restored. What is left is listed. |
| A collector's clock may be wrong | It held. The manual was wrong: only a remote poller needs a right clock. |
| Loss and flapping are found | Counted in probes, so slow polls are slow. Listed. |
| One sick line deafens no other | Listed: short outages of other lines delay a fault. |
| What 341c992 documented keeps working | The changelog gives each change, with its step. |
| A delayed change undoes no newer one | Restored for callers without the header. |
| A blind line stays in its incident | Listed: a large incident lets its last few go. |
| A reason is given for each alert | Only a majority may choose it, so there is none if they disagree. |
| No honest collector is named a liar | Listed. |
| Revocations survive a restore | Restored while any folder survives. With none, nothing knows of them. |
| A revocation acts at once | An aggregator that is cut off cannot hear of it. Listed. |
| The install steps work | The five-machine steps ran with `--probe` in network namespaces. Docker, real arm64 and Grafana were not tried. |
| The audit passes as documented | [It does](bugs/k44-audit-does-not-pass.md#on-cores-of-its-own), on 13 cores. |
