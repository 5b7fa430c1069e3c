# An expired session fell back to the folder's tokens

**Found by** a model that read the manual.

**How it showed.** A responder's commands ran with the folder's operator's token once their session had expired, and were recorded under its name. A damaged session file did the same, with no notice.

**Cause.** The fallback was meant as a convenience.

**Fix.** While a session's file exists, commands use it or fail. `logout` removes it.

**Test.** `TestASessionComesAfterAGivenTokenAndBeforeTheFolders`.

**Cost.** A script that shares an account with a person who signs in needs `--token-file`.
