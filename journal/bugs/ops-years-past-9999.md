# Times past the year 9999 broke answers

Found by the tester of the operator's tools.

**How it showed.** A huge warm-up made `/v1/changes` answer 200 with no body. A silence until the end of 9999, west of Greenwich, got 504.

**Cause.** Go's JSON refuses such years. Nothing checked them, and the encoder's error was dropped.

**Fix.** Both get 400. An answer is encoded before its status is sent, so any other that cannot be encoded is a 500 with the reason.

**Test.** `TestATimeThatJSONCannotHoldIsRefused` and `TestAWarmUpOfCenturiesIsRefused`.

**Cost.** A warm-up may be 365 days at most.
