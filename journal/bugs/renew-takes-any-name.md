# `renew --collector` took a mistyped name

**Found by** reading the code.

**How it showed.** It said that it had renewed a certificate, and made a folder for a collector that does not exist. The real certificate ran on to its end.

**Cause.** The command works offline, and a folder may have been moved to its machine, so it checked nothing.

**Fix.** For a name with no folder it asks the cluster, by a dry run of enrolling it.

**Test.** `TestCredentialsChangeWithoutARestart`.

**Cost.** If the cluster cannot be reached, the operator makes the empty folder first.
