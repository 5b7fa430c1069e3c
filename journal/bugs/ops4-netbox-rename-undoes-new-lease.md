# A rename by the NetBox sync undid newer edits

**Found by** a tester, as `ops4-netbox-rename-undoes-new-lease` and `ops4-netbox-rename-back-revives-labels`. 0.7.0 has both.

**How it showed.** 10 of 34 leases that were confirmed during a pass were undone, and the lines that had the old addresses by then went blind. A device that got an earlier name back got that line's old labels too.

**Cause.** The sync copied the old line's facts into its put, as it had read them. What it left out came from any retired line of the new name.

**Fix.** The sync states only `former_name`. The planner fills in the rest from the old line as it is then, and the address follows as the edit is made.

**Test.** `TestARenamedLineHasJustTheFactsOfTheOldOne`, on 40 random rounds.

**Cost.** A program that renames lines itself now gets the old line's place, labels and limit too. The new sync needs new aggregators, or a renamed line loses those (`v3c-new-sync-on-old-cluster-drops-facts`). The changelog gives that order.

**Left, by reading.** A label or place that is confirmed between the planning of that edit and its commit stays with the retired line. That is milliseconds for a small edit.
