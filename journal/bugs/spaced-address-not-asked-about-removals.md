# An address with a space was not asked about removals

**Found by** reading two fixes together. It was shown in a test of the Go client, and not on separate processes.

**How it showed.** Given `a:7400` and ` b:7400`, a client sent its token to the first without asking the second.

**Cause.** One fix trimmed the addresses for reads. The other took its own copy, untrimmed.

**Fix.** `client.New` trims them for both.

**Test.** `TestAnAddressWithSpacesIsAskedAboutRemovalsToo`.

**Cost.** None.
