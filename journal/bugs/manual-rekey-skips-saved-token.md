# A rekey locked out whoever had saved a named token as operator.token

Found by the tester of the manual. 0.5.0 has it too.

**How it showed.** The manual says to save a new operator's token as `operator.token`. After both steps of `rekey`, that file's token was refused. So was a further `rekey`, since the key had not signed it.

**Cause.** Each token was read from its file, but written to the file of its holder's name. `responder.token` and `editor.token` were not read at all.

**Fix.** Each token is signed again in the file that holds it, with its own end.

**Test.** `TestARekeyIssuesANamedTokenAgainInEachFileThatHoldsIt`.

**Cost.** An invalid `responder.token` or `editor.token` now stops a rekey, as any other invalid token does. The error names the file.
