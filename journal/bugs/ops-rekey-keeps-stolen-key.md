# Both steps of rekey could keep the lost key

Found by the tester of the operator's tools.

**How it showed.** With an earlier change of key unfinished, `rekey` and `rekey --finish` left the key of the lost disk as the only one.

**Cause.** `Rekey` took an unfinished change for its own interrupted run, and made no key.

**Fix.** It always makes a key, and keeps all older ones until `--finish`. `status` warns of each aggregator that still takes an old key.

**Test.** `TestBothStepsOfARekeyEndEveryEarlierKey`.

**Cost.** Running `rekey` twice issues the tokens twice.
