# An unreadable key file kept the old tokens valid

Found by the tester of the operator's tools.

**How it showed.** After `rekey --finish`, a `token.key` that arrived empty or unreadable changed nothing, and nothing said so.

**Cause.** The keyring kept its last keys on any error, for the sake of a file that is half copied.

**Fix.** A request waits up to a second for a copy to end. After that every token is refused, with the reason, and the log says so. Only `status` still answers, to tokens under the newest key that was read, and names the file.

**Test.** `TestAKeyFileThatCannotBeReadAdmitsNobodyAndSaysSo`.

**Cost.** Such an aggregator serves no reader until the file is mended.
