# Changes without a body took any body

Half of H2, which a tester found by hand on 0.7.0.

**How it showed.** `acknowledge` with an unknown field got 200, where every other change gets 400.

**Cause.** Its handler never read the body. Nor did those of `lift`, `vouch` and `sign-out`, so `{"dry_run":true}` vouched.

**Fix.** All four call `decodeNothing`, which takes no body or an empty object.

**Test.** Three more rows in the table of bad requests, in `api/access_test.go`.

**Cost.** None.
