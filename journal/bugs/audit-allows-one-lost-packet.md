# The audit allowed for one lost packet in a committee

**Found by** `audit simulate`, seed 1070014.

**How it showed.** `not-blinded` broke once in 54 hours, in a calm window that took 276 ms on a network that loses packets. The blind lines fit a view that lacked two reports, beside a liar's flood.

**Cause.** Probably two lost packets in one committee. At the measured rate that happens about once in 35 hours. It is not proven, since the seed did not break again.

**Fix.** The simulated network lists its losses, and the rule allows for as many reports as they held up. A further break is then no lost packet's.

**Test.** `TestWhatExcusesABlindLine`.

**Cost.** None.
