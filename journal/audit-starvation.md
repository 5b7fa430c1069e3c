# A false label, or a false alarm?

At a load average over 200, `chaos --seed 25824` had broken `true-label` and `not-deferred`, and its record was gone. A false label would be a
wrong answer, so we made the failure again and gave it a witness.

## Method

A scratch copy of 9e89247 printed the machine's real time whenever a replica applied a set or a label, and its cluster time's error whenever that was over 30 ms.
A replica applies only what is committed, so the first such time bounds the commit from above, whatever the leader claims.
The audit ran under `taskset`, beside shell loops that were busy for 8 to 32 s and rested for up to 11.

| clusters | cores | busy loops | first seed | `published`, by the witness | of those, committed after 15 s | broken |
| --- | --- | --- | --- | --- | --- | --- |
| 12 | 3 | 0 | 25824 | | | None started in 40 s. |
| 4 | 3 | 12 | 25824 | 3,151 | 0 | `not-deferred` 5 times |
| 6 | 3 | 30 | 25824 | 2,602 | 0 | `true-label` 63, `not-deferred` 171, `not-hidden` 109, `recovers` 15 |
| 4 | 2 | 60 | 25830 | 279 | 0 | `not-deferred` 14, `not-hidden` 7, and the clusters stalled |
| 6, with the new reader | 3 | 30 | 25824 | 1,132 | 0 | `not-deferred` 24, `not-hidden` 1, and the clusters stalled |

## Findings

1. **`true-label` was the checker's fault.** All 63 said that nobody could read a `published` window within 16 s. Each had its set applied within 14.97 s and its label
   within 15.19 s, and no reader had asked for it between then and the limit: they were following a backlog in order. The scenarios had a reader for this, and the ordinary clusters had not.
   The condition still fails a run, as `readable`, and every run now asks every replica for a late window at its deadline. `true-label` keeps the cases that prove a label false, and has a mutant.
2. **`not-deferred` was real lateness, truly labelled.** The five at the lightest starvation were one dark window, whose leaders failed 10 and 14 s after its close, and the four behind it.
   That is the limit which the guarantees state.
3. **Every hidden fault was in a `deferred` window that named its line blind.** In the case that we read, restarted aggregators took 8 s to reach each other, and the leader had half of the window's reports only after 13 s.
4. **A starting aggregator's time was up to 467 ms ahead, or 279 ms behind,** with all clocks equal. It took its first reading at the middle of a round trip that included a handshake, and lent the error to the next starter.
   It had always worn off, to 13 ms at most, before that aggregator labelled a window. It could have moved a label near the deadline, so a starting aggregator now takes its own clock if that fits the round trip.

## Wrong guesses

- We expected the clock to be the cause, since its error is larger than the checker's slack. No label showed it.
- Twelve clusters on three cores tell nothing: they never finish their handshakes.
