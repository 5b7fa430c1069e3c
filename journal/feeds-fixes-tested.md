# Trying to break the fixes to the feeds

Three collectors and an aggregator ran as processes, with kfake brokers and windows of 1 s. No real broker was used.

## Found

- [Reading back undid an acceptance](bugs/read-back-undoes-acceptance.md). Fixed, but for acceptances that the cluster has forgotten.
- [An error counter that stood still blinded its line](bugs/still-counter-blinds.md). Fixed.
- [A clock that goes back hides a change](bugs/device-clock-hides-change.md). Open, and older than the fixes.

## What held

- An upgrade from 0.5.0's data, with links that changed during it.
- Damaged `kafka.json` and `states` files, a kill after direct writes, and a pause of 30 s with a flap in it.
- Records that expired, with the collectors running and stopped. Only lines with states in a partition that lost records were blind.
- A new collector on a topic that had grown between two changes of a state.
- Two changes with one time, a change dated an hour ahead, and heartbeats with the time of the last change.
- A wrong, an empty and then the right authority for Kafka, with no restart.

Compaction, cut logs, uneven transactions and TLS beyond loopback were not run. A clean restart cost one blind window, where 0.5.0 had none in two runs. Its cause was not looked for.

## The changed tests

| test | verdict |
| --- | --- |
| `TestATransactionThatStaysOpenCountsAsLag` | Stricter. It had asserted the bug. |
| `TestOffersItsLines`, `TestLabelsThatKeepChangingTakeBoundedMemory` | As strict. |
| `TestKafkaIsReadOverTLSWithSASL` | As strict. An authority now implies TLS, and a plain password is still refused without it. |
| `TestAMetricThatHadStoppedAtTheLastSaveIsAwaited`, `TestAChangeOfSeriesCostsNoVerdict` | Stricter than in 0.5.0. |
| `TestLimitALabelThatChangesWithAFaultCostsHalfAPoll`, `TestLimitAChangeThatItsPollerNeverDeliversIsUnseen` | Both proofs hold: two worlds give the same input. |
