# Recovering from old and empty disks without a clock

## The problem

Raft assumes that a disk keeps what it synced. With the guard taken out, the simulation in `internal/raftlog/core` broke a promise in
53 of 2,000 schedules, and 1,447 more panicked or hung. With syncs taken out, 626 of 2,000 broke one.

Our first outline was: wait two election timeouts so that forgotten votes expire, poll for the highest term T, fence at T+1, copy the best
log. The wait is its weak point. A candidate that is paused, or whose votes are delayed, does not expire on anyone else's clock, and
pauses are a fault that we promise to survive. It also costs every start a second.

## The options

`lab/recovery` visits every state of an abstract cluster, with no clock. Five voters and one wiped disk, unless the flags say otherwise.

| `-design` | other flags | result | states |
| --- | --- | --- | --- |
| `no-guard` | | a leader lacks a committed entry | |
| `bare-majority` (no extra answer for a suspect) | | a leader lacks a committed entry | |
| `one-extra` (one, however many suspects) | `-restarts 2` | a leader lacks a committed entry | |
| `no-copy` (joins once it knows the floor) | | a leader lacks a committed entry | |
| `outline` (its wait defeated) | `-campaigns 2 -max-term 2` | a term has two leaders | |
| `fence-by-one` | `-campaigns 2 -max-term 2` | a term has two leaders | |
| `plain-pre-vote` (fence by two, Raft's own pre-vote) | `-campaigns 2 -max-term 3` | a term has two leaders | |
| `no-level` | `-lemmas -campaigns 0 -restarts 3` | a fence is below a term that the lost disk held | |
| `vote-by-floor` (the first release) | | safe | 90,272 |
| `counts-late` | `-restarts 2` | safe | 13,889,167 |
| `shipped` | `-max-term 5` | safe | 194,469 |
| `shipped` | `-campaigns 2 -max-term 3` | safe | 36,863,355 |
| `shipped` | `-change 1` (4 voters to 5) | safe | 638,839 |
| `shipped` | `-change -1` | safe | 1,054,436 |
| `shipped` | `-nodes 4 -change 1` | safe | 197,082 |
| `shipped` | `-nodes 4 -change -1` | safe | 143,570 |
| `shipped` | `-nodes 3 -restarts 2 -clean` | safe | 634,384 |
| `shipped` | `-lemmas -campaigns 0 -restarts 3` | safe | 1,798,709 |
| `shipped` | `-restarts 2` | safe | 21,820,637 |
| `shipped` | `-restarts 2 -max-term 6` (room for an election after both fences) | safe | 78,249,839 |
| `shipped` | `-restarts 2 -change 1` | safe | 3,422,975 |
| `shipped` | `-restarts 2 -change -1` | safe | 5,621,589 |

The idea that removed the clock is to bound the forgotten vote instead of outliving it. If a pre-vote for term t is granted only from
term t-1, a candidacy leaves a trace on a majority, and a poll finds it.

Two lost disks with an election did not finish in nine minutes at first, and now take 81 s on five cores of a busy machine. One lost disk fell from
3,284,131 states to 194,469. The search drops states from which no two campaigns can conflict, treats all terms above the last election as one,
ignores the order of restarts as well as of nodes, and lets a node answer its own poll only when that is most harmful.

**What this does not show.** With a change between four voters and five, the two disks are lost one after the other, since two of four are no minority.
Both at once needs `-nodes 6 -restarts 2 -change -1`, which we stopped, with nothing found, after 147 core-minutes and 24 GiB. Only the schedules cover that.
The model leaves out vouching and restores. It has never broken `counts-late`, so the rule that a suspect must have been running when the round began stays
only because our argument needs it.

The random schedules run the real code, and 100,000 from `-seed 5000000` pass. But they are weak on rare coincidences. We removed one rule at a time from the first release and ran 4,000:

| rule removed | schedules that failed |
| --- | --- |
| voting by the floor | 103 |
| a second extra answer for two suspects | 3 |
| the nonce | 1 |
| fence by two | 0; 6 of 2,000 once the simulation checked the fence's height directly |
| the pre-vote rule, the level round, the rule on late suspects, reporting a roster before it is applied | 0 |
| checking a fetched state against its sender's term | 0 |

So the fence's height and the four rules on the next row each have a scripted test, in `guard_test.go`. The last rests on argument.

## A copy instead of a floor

The first release kept only the position of the best log, let the leader do the copying, and meanwhile voted as if it held that log. That is safe
(`vote-by-floor`), but the rule we promise is that a node catches up before it votes. Once the simulation checked that on every message, the
first release failed 1,803 of 2,000 schedules.

| option | why not |
| --- | --- |
| Refuse votes, and still let the leader copy | After a power cut with one log ahead, nobody can be elected, so nobody copies. |
| The leader copies if there is one, and a peer if not | A peer's entries could replace some that the leader has been told are stored. |
| Only ever copy from a peer, in silence | Shipped. |

We had feared a second replication protocol. It is 110 lines, because Raft's own rules for conflicts do the work, and it removed the special case of
a learner whose log was the only one to reach the floor. A restart on an intact disk takes as long as before: 40 ms against 37 on loopback, and 290 against 289 with 30 ms of round trip
(`BenchmarkRestart`). The price is that a voter which fetches a year of history is no help in an election until it has it.

## A hole that neither check found

Reading Raft's source, we saw that a pre-candidate counts any granted pre-vote that is not from a lower term than its own. A late grant for term t thus
counts toward t+1, although its sender may still be in t-1. The fence's height rests on that being impossible. The model assumed it, and no schedule
had hit it. Such grants are now dropped, and a scripted test holds that.

## Not sparing the leader

Every start deposes the leader. On loopback that holds up a command for about 10 ms, but with 30 ms of round trip for 169 ms, and the window is gathered anew.
If every voter answers in one term, the fence could probably be left out. That would be a second path, with a proof of its own, and no help when a voter is down.
Putting the fence off while the leader has a window open needs no proof, so we do that. It adds up to 2 s to a start.

## A power cut in mid-upgrade

The audit stopped all five aggregators when three were upgraded, and brought two back on old disks. The most up-to-date log was on a voter of the first release, which gives its
applied state to a peer but hands out later entries only as leader. The three would not vote without those entries, so nobody led.

| option | outcome |
| --- | --- |
| Take the applied state as enough | Unsafe: one holder and two disks that may have forgotten are a majority, so the entries may be committed. |
| Vote for that voter first, as the first release did | Safe, but it is a vote before catching up, on a second path that only this one upgrade would ever use. |
| Wait, and have `status` name the voters to upgrade | Chosen. It costs time while an operator is at work anyway. On a copy of the disks, upgrading them cured it in 7 s. |

The audit's `recovers` rule is unchanged, so its `upgrade` scenario fails when it draws this case.

## Wrong guesses

- We passed an operator's vouch on as "vouch for whoever you hear". A survivor that had not heard the others yet dropped it and waited for
  ever. A test under CPU contention found that. The whole list now travels.
- We thought that a fresh cluster could start on a majority of tokens. One voter that never started and two folders restored with their
  tokens are a majority too, so the first start needs every voter.
