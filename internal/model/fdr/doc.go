// Package fdr turns collectors' p-values into alerts, with the false
// discovery rate under control while a minority of each line's collectors lie.
//
// A [Rule] calibrates each p-value to an e-value, merges a line's e-values so
// that a minority cannot raise the result ([Rule.Merge]), and ranks all lines
// at once ([Rule.Rank]). All three steps use integers only, so every machine,
// sharding and arrival order gives the same bits.
//
// # The guarantee
//
// A window's false discovery proportion (FDP) is the share of its alerts that are false. Its expected value is at most α
// = 5%, if:
//
//  1. Fewer than half of each line's k collectors lie.
//  2. An honest p-value of a healthy line is valid: P(p ≤ t) ≤ t, down to t = 1e-12.
//  3. Which lines are healthy, and which collectors are honest, is settled before the window's noise is drawn.
//
// Honest errors may depend on each other in any way. Liars may collude, see everything, and choose which reports arrive.
//
// # The rule
//
// Let m be the number of lines in the inventory, and n = ⌊k/2⌋ + 1.
//
//  1. Calibrate. Turn each p-value into an e-value: a measure of evidence whose mean on a healthy line is at most 1. A
//     missing report gives 0.
//  2. Merge. A line's e-value E is the mean of its n smallest. It is 0 unless at least n are above 0.
//  3. Rank. The alerts are the largest set of strongest lines that passes the test below. Ties stay together.
//
// With R lines in the set, C(j) the sum of its j weakest e-values, and s = 1/8, or less under 20,000 lines:
//
//	j/R ≤ α (s + (1 − s) C(j) / (m − R + j))    for every j from 1 to R
//
// An inventory of under 20,000 lines has a smaller s: 1/32 for each full 5,000 lines.
//
// Each alert must also have E ≥ 1/α and E ≥ m/(2αR). This is a form of closed e-BH (Xu and Ramdas,
// https://arxiv.org/abs/2504.11759), which extends e-BH
// (Wang and Ramdas, https://arxiv.org/abs/2009.02824).
//
// # The proof
//
// Let H be the mean of the e-values that a line's honest collectors computed, whether or not they arrived. There are at
// least n of those.
// So E ≤ H at every moment, whatever the liars do. On a healthy line, the expectation of H is at most 1.
//
// Suppose that j of the R alerts are false. Then at most m − R + j lines are healthy, and their e-values sum to at least
// C(j). So the test gives
//
//	FDP = j/R ≤ B,  where B = α (s + (1 − s) × the mean of H over the healthy lines)
//
// B depends on no liar, and its expectation is at most α. ∎
//
// For a clear fault, the n smallest include an honest one, so E ≥ c = e(1e-12)/n. Quorvet refuses a rule unless c >
// m/(α(1 − s)).
// Any number of lines so strong pass the test, so the set holds them all. ∎
//
// # Blind lines
//
// A line that does not alert is blind if the members with p ≤ 1e-12 and the members without a verdict number at least n.
// Those could have made it a clear fault, whatever the others say. Liars are fewer than n, so they cannot blind a line
// that every honest member has passed.
//
// # Late alerts
//
// An undecided line becomes a late alert if its E reaches c. Nothing is ranked again. There are two cases:
//
//   - No late alert is false. Then adding them to the set cannot raise its FDP.
//   - Some late alert is false. That healthy line has H ≥ c, which makes B > 1. No FDP is above 1.
//
// So B bounds the FDP of the set, of any part of the late alerts, and of both together. ∎
//
// Weaker lines cannot be added to a set. Liars choose which reports come late, and could make nearly all such additions
// false.
//
// # A window with no set
//
// A window that is deferred with no set has never been ranked. Its clear faults become late alerts as they are found.
// When its list ends, it is ranked once, and the alerts of that ranking are added in the same command.
//
// The ranking takes each line's E from one merge of its reports. A line that is already a late alert counts once, with
// the value c.
// The merges may be of different moments. That does no harm: the proof needs only E ≤ H for each line, and H does not
// depend on the moment.
// So B bounds the FDP of the ranking's alerts. The list is those alerts, and any clear faults that the ranking did not
// know of. The two cases above then apply, with the ranking in the place of the set. ∎
//
// B bounds the FDP of that whole list, and of the list so far at any moment. It does not bound that of a part which you
// choose, such as the weak alerts alone.
// The union of two rankings need not pass the test. So the log refuses a late ranking of a window that has a set, and a
// second one of any window.
//
// # The calibrator
//
// e(p) is a sum of three bands. Each is 0 above its cut, grows as 1/p down to its floor, and is flat below. At 2,000,000
// lines and k = 21:
//
//	band   cut     floor    share of the integral  purpose
//	even   1e-3    6.8e-11  47.75%                 the same sensitivity for any number of faults
//	focus  7.2e-6  2.4e-6   47.75%                 more when about 0.1% of lines are faulty
//	clear  1e-12   1e-12    4.5%                   E ≥ 2,000 m for a clear fault
//
// The bands scale with m, k and α. Each epoch stores its own, so an upgrade changes no running rule.
// lab/rules measures the rule under attack.
package fdr
