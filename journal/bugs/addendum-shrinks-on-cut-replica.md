# An addendum shrank when a voter that was cut off answered

**Found.** By a test of readers, on real processes. With one of three voters cut off, `alerts --late` printed two of four alerts in 6 of 20 calls, with no notice.

**Cause.** `N/lines`, `N/late/so-far` and `N/late/addendum` were served as if they never changed. Only an empty list passed a barrier.

**Fix.** Whatever can still grow passes a barrier first, unless the reader asks for `stale`. Followers do ask for that: they read on until the end, and a round of up to 1,080 lists would otherwise take as many barriers.

**Test.** `TestNoReplicaShowsFewerLateAlertsThanAnotherHas`.

**Cost.** One round trip among the voters at the start of such a read. A poll that is waiting is woken as soon as before. During an outage these reads need `stale=true`.
