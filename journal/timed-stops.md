# Witnesses time a stop, and a bare vouch outlasts it

## The problem

Of five voters, 2 and 3 are cut off. 1 and 4 move to other machines, an operator vouches for them and 5, and the three decide windows. Then 5 stops, and 1 and 4 start on their old machines, whose notes still prove their old disks.
2 and 3 testify for both, and the four decide those windows again. Only two disks were lost, so this was [inside the guarantees](three-known-issues-and-the-guarantees.md).

The four exchange the same messages as after two plain restarts beside a dead voter. Only the length of the stop can differ.

## Options

| option | outcome |
| --- | --- |
| Always ask for a third witness | Safe, but two restarts beside a dead voter stall, which is what witnesses were built to end. Not built. |
| Refuse a vouch for voters that have moved | A move cannot be told from a reboot: clones share a machine's id, and containers have none. Not built. |
| The note expires | One clock decides, and it is the one that a machine's snapshot puts back. The model's nearest design, `one-clock`, loses a disk under one wrong clock. |
| Witnesses time the stop, and a vouch does not wait | `no-wait` loses a disk. |
| Witnesses time the stop, and a bare vouch waits longer than that | Chosen. |

## The rule

Each voter has every other answer a fresh challenge every 5 s. When a new run first polls, the witness notes whether its last answered challenge is under 35 s old.
It takes the longer of its two clocks' readings, since ticks and the monotonic clock both stop in a suspended machine.
A vouch that leaves out as many voters as a proof needs witnesses takes effect only on a run that is 40 s old. So no such run fits into a brief stop.

After a longer stop, a start needs enough answers without the vouch's fence that no majority can have taken it, counting as many suspects as lost as there may be.
That count replaced the answer's `Remembers`, which was a special case of it. So a voter that has rebooted can now complete a proof.

With under five voters a witnessed start hears every voter, and nothing waits. Nor does a vouch for four of five.

## The model

`lab/recovery -witnessed` follows one voter through a stop, a run elsewhere and its return, while the others restart, lose disks and recover. One of them has a wrong clock.
It is a model of its own, and takes the other voters' starts to be safe. The story has five starts, and the guard's model has room for three.

| design, with five voters | outcome |
| --- | --- |
| `shipped` | Safe in all 51,397 states. Also with 3, 4, 6 and 7 voters (1,161,836 states). |
| `untimed`, as before | Finds the bug |
| `no-wait`, `one-clock`, `trusts-suspects`, `one-witness-fewer` | Each witnesses a lost disk. |

`TestTwoVotersThatGoBackToBeforeAVouchKeepItsWindows` plays the story on the real code, with the witnesses cut off and with them suspended.

## The cost

- A vouch for three of five takes effect 40 s after their start. An operator seldom gets there sooner.
- Two processes that were **both** stopped for over 30 s, beside a dead voter, wait for it or for a vouch, as after a reboot. If either stop was brief, both go on.
  Some such bound is a limit: whatever a vouch waits, a longer stop can hold one.
- A poll and its answer between each two voters every 5 s.

A minute was the first choice for the brief stop. But the vouch's wait is an outage, and a service manager restarts a process within seconds.

## A cost that was found later

A witness first renewed its watch with an ordinary poll. Such a poll is answered only from what is synced, and holds up the log until then. With four of them every 5 s, a follower whose syncs took 1.5 s served each set 3 to 4 s late, where it had not been late at all.
A renewal needs only to know that the same run is there, so it is now answered at once. If another run or membership answers, the watch begins again with a whole poll.
