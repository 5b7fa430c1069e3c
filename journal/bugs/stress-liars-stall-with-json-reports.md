# Liars held up windows with JSON reports of 1e-320

**Found by** the stress tester. Windows took 4 to 11 s, with elections.

**Cause.** `strconv.ParseFloat` takes tens of microseconds for a subnormal number, some twenty times a report's price for those bytes.

**Fix.** `parseNumber` looks at the exponent first. A number surely under 1e-46 is read as 1e-46, which is the same p-value to the rule. One surely over 1e46 is refused.
The numbers in `why` are read the same way. A higher price was rejected, since honest collectors send such p-values in a storm.

**Test.** `TestExtremeNumbersAreNotConvertedAndMeanTheSame`. In one run of the case, windows took 0.1 to 0.2 s, with no election.

**Cost.** A reason's number under 1e-46 loses its size.
