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
// Those could have made it a clear fault, whatever the others say. It is blind too if some members have said that they have
// no data, and E would be at least 1/α had those sent p = 1e-12. Liars are fewer than n, so they cannot blind a line that
// every honest member has passed. With n-1 liars, it takes one honest e-value of n/α.
//
// # Late alerts
//
// A window's alerts grow as late reports come, from its set, or from none if it was deferred. [Rule.Extend] adds the
// largest group of the strongest other lines for which one of these holds, with R' alerts in all:
//
//	(a) The old and the new alerts together pass the test.
//	(b) Each new one has E ≥ m/(α(1 − s)R'). A clear fault always has.
//
// Each line's E may come from a merge of any moment, and may be rounded down, so that still E ≤ H.
//
// Call R alerts sound if each subset F of them, of j lines, has
//
//	j/R ≤ α (s + (1 − s) H(F) / (m − R + j)),  where H(F) is the sum of H over F
//
// The proof above needs no more than that, with F the false alerts. So sound alerts have FDP ≤ B. Having none is sound,
// and so are alerts that pass the test, since C(j) ≤ H(F). That covers the set, and step (a).
//
// Step (b) keeps R sound alerts sound. Let F have j₁ old alerts F₁ and j₂ new ones F₂, and let d = m − R' + j₁ + j₂.
//
//   - As j₂ ≤ R' − R, d ≤ m − R + j₁. So j₁/R' ≤ j₁/R ≤ α (s + (1 − s) H(F₁)/d). If j₁ = 0, that is plain.
//   - As d ≤ m, and H(F₂) ≥ j₂ m/(α(1 − s)R'), j₂/R' ≤ α (1 − s) H(F₂)/d.
//
// The sum of the two is the claim. So the alerts are sound at every moment, and FDP ≤ B at all moments at once. B is one
// number, which depends on no liar and on no order of arrival. It therefore does not matter how many steps there are, who
// times them, or when a reader looks. ∎
//
// Step (a) must know all the old alerts: two groups that each pass need not pass together. So the log refuses weak late
// alerts that were ranked against another list than the one that it has.
//
// B does not bound the FDP of a part which you choose, such as the late alerts without the set.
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
