# Two heavy noises reached 1e-12 too often (K11, W28)

Found by the project's own trials.

**How it showed.** Up to 1,300 times too often. The tests of the tails had been deleted.

**Cause.** The fit took long runs to get rarer faster than single samples do.

**Fix.** [The furthest excursions last as often however far they go](../detection-spells-and-tails.md). At 1e-12 the two are now at 0.005 and 0.009 of what is allowed. That fit [could crash](tail-fit-panics.md).

**Test.** `TestEveryNoiseIsValidDownTo1e12`, with the tag `integration`, and `TestBurstsOfAnySizeAreNotCalledRarerThanTheyAre`. `TestTailsBoundTheLawsTheyAreFittedTo` and `TestSpikesMayHideAHeavierKind` are back, for the present fit.

**Cost.** A fault that is no larger than the lines' own bursts takes longer.
