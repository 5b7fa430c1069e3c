# Which rule is safe against the cleverest liar

## The problem

The natural design takes each line's median p-value and runs BH. It looks fine with 10% liars (2.7% FDP). The promise,
though, covers 10 liars on every line of 21, and they can do two things: lift each normal line to its luckiest honest
collector, and choose how many real faults get through. BH's proof allows neither.

## The options

`go run ./lab/rules attacks`, seed 2: 162 cells of 1,000 windows at 2,000,000 lines. The price is from `price`, at 2,000
faults and ρ 0.9. [All results](../lab/rules/README.md).

| rule | worst mean FDP, % | cells over 5% | price, σ | verdict |
| --- | --- | --- | --- | --- |
| median, BH | 88.8 | 86 | 0.01 | unsafe |
| Fisher, BH | 100 | 82 | negative | unsafe with correlated noise alone; liars can also hide a clear fault |
| n × median, BH | 35.0 | 33 | 0.56 | a valid p-value for each line is not enough |
| Simes, BH at Su's level | 6.6 | 3 | 0.74 | needs positive dependence |
| n × median, BY | 2.6 | 0 | 1.11 | safe, and dull |
| Rüger, BY | 1.2 | 0 | 1.05 | safe, but liars can hide a clear fault |
| Hommel, BY | 0.9 | 0 | 1.15 | pays a log factor twice |
| harmonic mean, BY | 0.4 | 0 | 1.20 | the same |
| mean of the n smallest e-values, e-BH (the starting rule) | 2.3 | 0 | 0.85 | safe; pays the log factor once |
| the same, focused and closed | 2.7 | 0 | 0.54 | **shipped**; see [rule-power.md](rule-power.md) |

BH and BY in the lab reject 4 and 3 of the 15 p-values of Benjamini and Hochberg (1995), and 94 and 0 of the 3,170 of Hedenfalk
et al. (2001), as R's `p.adjust` does.

The default also met the simulator's attacks on whole reports (`replay`, 4 kinds of noise, 200 windows a row). Within the promise
the worst mean FDP was 1.5%, and none of about a million clear faults a row was missed.

## What the attacks show, and what they leave

- The rule at Su's level is cheaper than the starting rule, and stays under 5% in the two Gaussian cells that break the median. Its worst
  cell has bunched noise and faults that liars fully control. A short list of attacks would have passed it, so the default is chosen by
  proof, and the lab only confirms it.
- The attacks reach 2.7% of the 5%. The liars try only numbers of backed faults that grow by half each time, and always push a normal
  line as high as it goes, so a finer search would get closer to the bound.
- Failure past the promise is not gradual. One captured committee gave 67%, since its 3,500 false alerts outnumber a usual
  window's faults. No rule on a line's own reports can help there; placement has to.

## An even number of collectors

With k = 4, the plain formula lets two collectors raise a line. We ask for a strict majority under the cut. That only lowers e-values,
costs no clear fault, and makes "blind" mean the same for every k.

## Sources

I could open the abstracts and opening pages of these, not their whole text. The proof in internal/model/fdr/doc.go stands by itself.

- Wang and Ramdas, [False discovery rate control with e-values](https://arxiv.org/abs/2009.02824): e-BH.
- Xu and Ramdas, [Bringing closure to FDR control](https://arxiv.org/abs/2504.11759), and the manual of the R package
  [eClosure](https://rdrr.io/cran/eClosure/man/closedeBH.html): closed e-BH.
- Su, [The FDR-linking theorem](https://arxiv.org/abs/1812.08965).
- Bogomolov, [Testing partial conjunction hypotheses under dependency](https://arxiv.org/abs/2105.09032).
- Vovk and Wang, Combining p-values via averaging; and [Combining exchangeable p-values](https://arxiv.org/abs/2404.03484), which
  shows that the rules of Rüger and Hommel and the harmonic mean all come from averaging calibrated e-values.
- Xu and Ramdas, [More powerful multiple testing under dependence via randomization](https://arxiv.org/abs/2305.11126).
- [Boosting e-BH via conditional calibration](https://arxiv.org/abs/2404.17562).
