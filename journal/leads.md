# Leads that were not bugs

- **A voter that loses half its packets holds windows for 2.2 s.** It repeats while a committee is half silent. The leader then asks every aggregator for its reports, and that one may have them. The wait is the documented 2 s, or up to 4.8 s in all with a lossy leader. In three runs of 32 s, every window was published and no fault lost.
- **`ca.pem` after going back to 4fb5333.** That release reads the file. After the next upgrade, readers refuse the voter that its restore took back, and `verify` says why. That is the safe side, and the changelog gives the step.
- **`verify` over non-members.** With old and new lists, and removed aggregators that ran, hung or had stopped, it checked every member, and failed when one was down.
- **A lost answer to `apply`.** A repeat waits for the change if it is under way, and says that nothing would change if it is done. A repeated `enrol` or `replace` says that the name is enrolled, and keeps its folder.
- **A trial restore beside a live cluster, from a copied folder with `members.json`.** With one and with three voters at other addresses, the live cluster kept its leader and served throughout. A restart of a live voter meanwhile was not tried.
- **`audit simulate` has no baselines (W39).** That is a limit of one tool, which its page states. The property tests of `handover` run real collectors in the same simulated clusters, through gaps, restarts and moves. Each of the five bugs that it could not see has its own test.
- **The record check's needlessly blind lines (K48).** A run of 238 windows with seven aggregators had 19 such windows, each with one to five lines, and never a whole committee. Those that we traced were lines that had alerted before their real collectors knew them, or had just been repaired. Those collectors abstain on purpose, and two liars of five did the rest.
- **A restore from a folder with a stale `cluster.json`.** We tried backups from before and after a growth, two replacements and a move, with only that file stale and with the whole folder as `init` made it. In 7 of the 12 runs it served with the right voters. It waited, and named whom for, if it had missed the move, or if nothing in it knew of the replacements.
