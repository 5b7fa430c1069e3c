# The probes' check of their own network counted non-voters

Found by a review of [the rule](k19-cut-off-collector.md).

**How it showed.** With one of three voters and two non-voters in reach, a collector took its network to work, and blamed its silent lines. With two voters and no non-voter in reach, it made a real outage blind.

**Cause.** An assignment did not say which aggregators vote.

**Fix.** The state mirrors that, an assignment lists `non_voters`, and the check leaves them out.

**Test.** `TestTheCheckOfTheNetworkCountsOnlyVoters`, `TestAnAssignmentNamesTheAggregatorsThatDoNotVote`.

**Cost.** Collectors fetch their assignments once more when an aggregator gets its vote.
