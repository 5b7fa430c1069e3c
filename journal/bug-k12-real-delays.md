# Real delays raised five alarms outside any labelled change (K12)

Found by the project's own trials.

**How it showed.** In `lab/detectors traces`, on RIPE Atlas's data.

**Cause.** Routes shift and stay, and that counted as common only if 40% of the lines showed it.

**Fix.** [A tenth is enough](detection-spells-and-tails.md), which gave no such alarm. The traces are not in the repository. They were not run again after a steady rise in delay stopped waiting for a spell, nor after decays were found with no tolerance.

**Test.** `TestWhereRoutesOftenShiftALargerShiftIsNotRare`.

**Cost.** Where routes shift, a longer route alerts only weakly.
