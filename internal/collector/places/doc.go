// Package places tests whole ports and nodes, for faults that make every line a little worse. It does no I/O and reads no clock.
//
// Each collector pools its own evidence over a [Pool]. It never multiplies its lines' p-values, since one burst that they
// share would count once for each. There are three tests. The prober feeds the first two, and the detector the third.
//
// # Bets
//
// Both tests of pings keep a number E, which starts at 0 and changes in only three ways:
//
//  1. All the time, E − 1 fades as exp(−t/memory). No ping has a say in that.
//  2. It is multiplied by a payoff whose mean, on a healthy place and given all earlier pings, is at most 1.
//  3. It is lowered, for any reason.
//
// So (E − 1) exp(t/memory) is a supermartingale that starts under 0. At a window's close, which no ping can move, E thus has a
// mean of at most 1. By Markov's inequality, 1/E is then a p-value. ∎
//
// A prober may thus choose its pings from all that it has seen, and withhold any finding. Pings count in the order of their
// leaving, so no choice can depend on one that counts later.
//
// # Scattered loss
//
// [Scatter] takes pairs of pings that leave together for two lines, each of which answered its last. The stated law lets such
// a ping be lost with a chance of a = 1%. So the pair splits, with just one lost, with a chance of at most 2a. A bet on a loss
// of q expects s = 2q(1 − q) > 2a. It pays s/2a for a split, and (1 − s)/(1 − 2a) otherwise. The mean of that grows with the
// chance of a split, and is 1 at 2a. E is the mean of three bets.
//
// # Silence
//
// [Silence] takes a place for one line under the stated law: a look finds it silent with a chance of at most
// c = a + exp(−t/burst), at a time t after the last sign of a burst. It pays 1/c if so, and 0 otherwise. A tip counts as such a sign.
//
// # Gauges
//
// [Gauges] looks for a step, and not for a level. It takes the middle of the lines' changes from their last five minutes. Drift
// that they share, with the day or with their OLT, is slow, and so is small over that time however far it goes in the end.
// The null is that this middle change is normal, with a size no more than the one that has been learnt. A step is 7.7 times
// that size, and at least a quarter of one line's tolerance. It must last three polls.
//
// # What is tested, and not proved
//
//   - Pairs. A shared burst that drops only some pings breaks their null. So the evidence may grow by at most 3.2 nats a second.
//     A few lossy lines break it too, and are benched. So does a lossy path of the collector's own, which needs an alibi.
//     And a liar may time a tip to the bursts of single lines, each of which gives one split. A pair is dropped after the
//     fact if the collector stalled, or its own network failed, which only ever drops losses.
//   - Silence. Real bursts outlast the law, so only a silence of over 8 s counts, and only while it lasts.
//     A look counts once it is 200 ms overdue, and a later answer takes all back. So a full queue adds to a burst, by up to 2 s.
//   - Gauges. No law says that drift is normal, or that a size which was learnt will hold. The p-value is that of the step,
//     and stands until the repair. So it bounds how often false alerts begin, and gives no false discovery rate for each window.
//
// journal/places-are-tested.md has the measurements.
package places
