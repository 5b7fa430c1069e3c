# Recovering from old and empty disks without a clock

## The problem

Raft assumes that a disk keeps what it synced. With the guard taken out, the simulation in `internal/ledger/core` broke a promise in
53 of 2,000 schedules, and 1,447 more panicked or hung. With syncs taken out, 626 of 2,000 broke one.

Our first outline was: wait two election timeouts so that forgotten votes expire, poll for the highest term T, fence at T+1, copy the best
log. The wait is its weak point. A candidate that is paused, or whose votes are delayed, does not expire on anyone else's clock, and
pauses are a fault that we promise to survive. It also costs every start a second.

## The options

`lab/recovery` visits every state of an abstract cluster, with no clock. Five voters and one wiped disk, unless the flags say otherwise.

| `-design` | other flags | result | states |
| --- | --- | --- | --- |
| `no-guard` | | a leader lacks a committed entry | 19,842 |
| `bare-majority` (no extra answer for a suspect) | | a leader lacks a committed entry | 267,191 |
| `outline` (its wait defeated) | `-campaigns 2 -max-term 2` | a term has two leaders | 1,424,288 |
| `fence-by-one` | `-campaigns 2 -max-term 2` | a term has two leaders | 1,915,405 |
| `plain-pre-vote` (fence by two, Raft's own pre-vote) | `-campaigns 2 -max-term 3` | a term has two leaders | 32,951,978 |
| `shipped` | `-max-term 5` | safe | 3,284,131 |
| `shipped` | `-campaigns 2 -max-term 3` | safe | 64,177,652 |
| `shipped` | `-change 1` (4 voters to 5) | safe | 12,773,968 |
| `shipped` | `-change -1` | safe | 17,480,669 |
| `shipped` | `-nodes 4 -change 1` | safe | 2,739,395 |
| `shipped` | `-nodes 4 -change -1` | safe | 2,174,205 |
| `shipped` | `-nodes 3 -restarts 2 -clean` | safe | 27,474,102 |
| `no-level` | `-lemmas -campaigns 0 -restarts 3` | a fence is below a term that the lost disk held | 1,836,632 |
| `counts-late` | the same | safe | 6,989,346 |
| `shipped` | the same | safe | 14,778,983 |

The idea that removed the clock is to bound the forgotten vote instead of outliving it. If a pre-vote for term t is granted only from
term t-1, a candidacy leaves a trace on a majority, and a poll finds it.

**What this does not show.** Two restarts among five voters, with an election, did not finish in nine minutes, nor did `-campaigns 2 -max-term 4` in ten.
For several lost disks we therefore check, without elections, the two claims that the promises rest on (`-lemmas`). That does not break
`counts-late`, so the rule that a suspect must have been running when the round began stays only because our argument needs it. The model leaves
out vouching, restores, and the lowering of a floor by a later poll, and it treats a transfer as one step.

The random schedules cover two lost disks with elections, but they are weak on rare coincidences. We removed one rule at a time and ran 4,000:

| rule removed | schedules that failed |
| --- | --- |
| voting by the floor | 103 |
| a second extra answer for two suspects | 3 |
| the nonce | 1 |
| fence by two | 0; 6 of 2,000 once the simulation checked the fence's height directly |
| the pre-vote rule, the level round, the rule on late suspects, reporting a roster before it is applied | 0 |
| checking a fetched state against its sender's term | 0 |

So the fence's height and the four rules on the next row each have a scripted test, in `guard_test.go`. The last rests on argument.

## A floor instead of a copy

Copying the best log before Raft starts needs a second replication protocol. We keep only that log's position, and let the leader do the
copying. Until then the replica votes as it would have with the copy, so it can vote before it holds the history. It never serves or stands before that.

The price is liveness: the one log that reaches the floor must be able to win. One schedule in about 50,000 hung because that log was on a
learner that did not know that its promotion had committed. Polls now tell it.

## Not sparing the leader

Every start deposes the leader. We expected that to need a second, gentler path for clean restarts. But a deposed leader that stands again at
once holds up a command for about 13 ms on loopback, and a second path would be the less tested one. We did not build it.

## Wrong guesses

- We passed an operator's vouch on as "vouch for whoever you hear". A survivor that had not heard the others yet dropped it and waited for
  ever. A test under CPU contention found that. The whole list now travels.
- We thought that a fresh cluster could start on a majority of tokens. One voter that never started and two folders restored with their
  tokens are a majority too, so the first start needs every voter.
