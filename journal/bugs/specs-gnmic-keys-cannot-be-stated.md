# The keys of gnmic before 0.43 could not be stated

A tester found it by reading gnmic's source.

**How it showed.** `--kafka-keys '{node}_lines'` was refused and no flags were advised, so each collector read the whole topic.

**Cause.** Only a colon could follow a node's name.

**Fix.** An underscore may too. Names often have those, so such a key is picked only if it has been stated.

**Test.** `TestKeysWithAnUnderscoreAreAdvisedAndCanBeStated`.

**Cost.** If one node is named `a` and another collector's `a_b`, the advice may list `{node}_b`, which is harmless to state.
