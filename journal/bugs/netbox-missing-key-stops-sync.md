# One missing key of `config_context` stopped a whole sync

Found by the test of the inventory at 0.5.0.

**How it showed.** A lead from reading the code, which the test below confirmed.

**Cause.** A field that any object lacked was taken for a misspelt one.

**Fix.** It is misspelt only if no object fills it. Otherwise that object's column is left alone.

**Tests.** `TestAFieldThatOneObjectLacksIsLeftAlone`.

**Cost.** None.
