# A chance spike blinds a line whose committee is one short and has a new member

**Found by** the full CI.

**How it showed.** `TestASeatWaitsForItsNewCollector` failed in 1 of 13 runs. A healthy line was blind in one window, while a member was revoked. Of three reports, one had no verdict on it.

**Cause.** The drill's samples follow the window's number. A replay of window 8997526524 gives line-174's delay a p-value of about 1e-6, on this build and on 163f1d3f. By reading, the new member was still checking that line against its anchor, and withholds any verdict but a clear fault meanwhile. Whether 163f1d3f would withhold it too was not run.

**Fix.** None yet. **It is open**, and the drill is unchanged.

**Test.** Only that drill, by chance.

**Cost.** None.
