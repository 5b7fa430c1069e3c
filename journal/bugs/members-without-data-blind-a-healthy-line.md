# Members without data blinded a line that they could not have made alert

**Found by** [a test of detection](../detection-tested.md), in which ten liars that sent no data tripled the blind lines.

**Cause.** A line was contested if the members without data and those under the cut were a majority. One honest p-value is under the cut in one window of a thousand.

**Fix.** The line is merged again as if those members had sent 1e-12, and is contested only if that reaches 1/α. Beside ten such liars on 2 million lines, that takes an honest p-value near 1e-4.
The audit's excuse `withheld` is narrowed to match, by an upper bound on the calibrator. Each run already counted it.

**Cost.** A fault whose other honest members have p-values between 1e-4 and 1e-3 reads healthy beside members without data, as it does without them. The tester's count of blind lines was not repeated.

**Tests.** `TestMembersWithoutDataBlindOnlyALineThatTheyCouldHaveMadeAlert`, which was a known issue, and the random `TestMergeMatchesReference`, whose model a second reader checked. For the audit, `TestMembersWithoutDataExcuseNoLineThatCouldNotHaveAlerted` and `TestMostEvidenceBoundsTheDefaultCalibrators`.
