# Real delays raised five alarms outside any labelled change (K12)

Found by the project's own trials.

**How it showed.** In `lab/detectors traces`, on RIPE Atlas's data.

**Cause.** Routes shift and stay, and that counted as common only if 40% of the lines showed it.

**Fix.** [A tenth is enough](../detection-spells-and-tails.md), which gave no such alarm. The traces are not in the repository.

**Measured again** with `lab/detectors traces`, after the last change to the test. RIPE's 25 traces give no alarm at 1e-9, and none of their 508 labelled changes reaches it either.
NAB's and Cisco's give two each outside their labels. The samples around each show a change that lasts, and so is not healthy by the manual:

| trace | change |
| --- | --- |
| NAB, line 5 | From 33 to 2.7, with no label |
| NAB, line 16 | From 28 to 17, with no label |
| Cisco, line 2 | From 1 GB/s to 370 B/s, with no label |
| Cisco, line 21 | From 3 MB/s to nothing, at about a labelled event. It reached 1e-9 five windows after the label ended. |

**Test.** `TestWhereRoutesOftenShiftALargerShiftIsNotRare`.

**Cost.** Where routes shift, a longer route alerts only weakly.
