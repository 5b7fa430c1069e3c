# A mistyped metric that ran through a line passed

Found by the project's own audit and notes.

**How it showed.** `detect` and `backtest` tested it as a metric of its own, without its settings.

**Cause.** A name that was one key from another was refused only if it had few rows.

**Fix.** It is also refused if it is on one line, or a tenth as many as the other, and no line has both.

**Test.** `TestASlipThatRunsThroughALineIsRefused`.

**Cost.** A real metric of that kind must be named in the config. A slip of more than one key still passes.
