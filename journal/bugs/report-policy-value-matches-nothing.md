# A rule whose value no line has was taken with no warning

A tester found it by misspelling a policy.

**How it showed.** `label: tier=hospitals` was set in silence, and could never page for `tier=hospital`.

**Cause.** Only the names of labels were looked up.

**Fix.** Values are too, in any case of letters, as the rule matches them. `unknown_labels` has `NAME=VALUE` for these.

**Test.** `TestAPolicyIsWarnedOfEachNameAndValueThatNoLineHas`.

**Cost.** Setting or reading a policy reads the lines' labels until it has met every value, and so all of them if one is missing. That was not timed.
