# A committee's last owner was called safe to stop

Found by reading the code, and then shown by the test.

**How it showed.** A voter was the only one at work of a committee's three owners, and `safe_to_stop` was true.

**Cause.** Only mergers were checked.

**Fix.** Every aggregator is.

**Test.** `TestAVoterThatIsACommitteesLastOwnerIsNotSafeToStop`.

**Cost.** None.
