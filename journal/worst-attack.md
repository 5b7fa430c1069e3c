# The worst attack on latency

## The problem

The simulator's attacks were written by those who wrote the rule. Promise 7 is about every attack, so we searched for one.
The target is a p99 of 0.35 s from the close to a reader, or 1 s with 30% of the collectors lost. The commit and the read add about 60 ms to the times below.

## The search

`siege_test.go` in `internal/aggregator/window` plays a window against the real `holder` and `tally`: 571 committees of 21, a tenth lying at random, five aggregators,
hops of 15 ms, honest reports 20 to 80 ms after the close, and 0.1% of them 230 ms later. Work takes no time, and no aggregator fails. It is not under `lab/`, because the step functions are private.

A plan has four ploys. Each says which liars hide or flood, to which aggregators, and when: at a set time, in turn after the leader's request,
or just as a holder would find its reports quiet. Liars see every holder's state. The search breeds 32 plans for 40 generations on two fleets, and plays the best on 500 new ones.

    go test ./internal/aggregator/window -run SearchForTheWorstPlan -v -generations 40 -absent 0.3 -seed 1

| collectors absent | ranked before (8ca7099), p50 and p99 | after |
| --- | --- | --- |
| 1% | 211, 353 ms | 211, 211 ms (two seeds) |
| 10% | not searched | 243, 435 ms (the worse of two seeds; worst window 729) |
| 30% | 2,393, 2,520 ms | 829, 849 ms (the worse of two seeds) |

No plan kept a prompt clear fault out of the set. With 1% absent, no committee was left undecided as a whole. With 30% absent, silent liars leave 63 so.

## What it found, and the changes

| attack | cause | change | p99 |
| --- | --- | --- | --- |
| Linger and split | Three fleets in ten have a committee with eight liars. They reported only to another aggregator, and the set waited to fetch them. | A set waits for thin views only if over 1% of the committees have had one. An owner's trouble makes many. | 353 to 211 ms |
| Relay | Liars gave one dark committee after another a split majority. Each was worth waiting for, and each request restarted the holders' answers. | A request names its last call. What a holder takes after its answer is not awaited. | 2,520 to 917 ms |
| Drip | On an aggregator that owns none of the wanted committees, all replies are liars', so they decided when it was quiet. | An answer is due after 0.12 s and twice the holder's median arrival. | 931 to 905 ms |
| Relay, drip | After the answers, a split still waited 0.1 s to be fetched, and an eighth of the window's age to be merged. | Neither waits. | 733 and 841 ms |

The last three are with 30% absent. The first change has a price: at full size, up to five committees that really are split give their weak faults up, and may alert late.
`Arrivals` did not change, so the table of [when-to-stop.md](when-to-stop.md) stands.

What remains is to linger: liars trickle in, and an owner waits about 2.5 times as long as its honest rush. Silent liars give 131 ms. `--attack linger` does it without seeing the holders.
On a slower network the same factor applies to a longer rush.

## What reading the code found

- An answer to the last call vouched for earlier notes. If the one with a view was lost, the late list was final and complete without its clear fault. An answer now carries the seats that it covers.
- An aggregator that heard the leader and could not reach it kept taking reports, while the leader took it for one that refuses them. Heartbeats now say when the receiver goes unheard, and it sends its collectors away.
- One lost packet can make a follower doubt its leader for a moment. It then dropped its answer, which cost the window a second. `audit simulate` showed that as 3.85 s where 2.8 s was usual. It now answers again.
- With 0.5 s windows, a backlog was gathered 31 windows a commit: 15.4 s after an outage, where 11 s is allowed. Far windows are now stepped four times a second, up to 20,000,000 lines or 10,000 committees in all.

## Wrong guesses, and limits

- The first search, on eight ordinary fleets, missed the split that we had found by hand. It needs a rare committee. The search's fleets now have one with nine liars.
- A search gives a lower bound. With 10% absent it stayed under the hand-written drip, whose p99 was 617 ms before the last change.
- A committee with no majority still costs a last call, of about 0.25 s. With 1% hung, arithmetic puts that at one window in 500.
- The model has no CPU. With 10% absent and silent liars, one owner can fall under 80%, and the last call then asks about 1,700 collectors again.
