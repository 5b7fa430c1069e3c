# A Go follower hung if its token came straight from its file

**Found.** By a test of readers, on real processes. It got no set and no error. Likewise the second address of `--aggregators "a:1, b:2"` never worked.

**Cause.** A request with a newline in its header, or a space in its host, cannot be written. That counted as an outage, which followers ride out.

**Fix.** `client.New` trims both, and refuses what could never be sent. Beside that, a `Set` that was saved as JSON now reads back with its alerts.

**Test.** `TestATokenOrAddressIsTrimmedOrElseRefusedAtOnce` and `TestASetThatWasSavedAsJSONReadsBack`.
