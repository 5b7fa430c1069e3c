# Corrupt late lists, shared outages, probes in a crash, and a port that stayed apart

Four known issues had resisted earlier attempts. In each, the attempt had taken too much for granted.

## A corrupt block of late lists failed every backup

**Problem.** Memory mirrors 16 MiB of each small table. Open late lists, addenda and a change's pieces can be larger, and a block of the rest that was corrupt on every voter failed every backup.

**Options.** A second copy in a scratch file would cost a write of each list and piece on the apply loop. Sparing the keys, and answering 410, would lose alerts. Neither was built, since the second copy exists already: every late alert is also in the stream of late news.

**Fix.** A backup goes without those keys, and its restore writes them again from the news. Pieces need nothing, since no request outlives a restore. An addendum that had ended complete then says that it is incomplete, which is the safe side.

## The end of a shared outage vouched for every line

**Problem.** Lines at one address read healthy for 32 windows after its outage, since only health could end a fault. Leaving them blind had kept the incident open for good.

**Fix.** Ending a fault and vouching for a line are now two things. The lines stay blind. The leader asks their collectors why, as it does for paused lines. If most say that the address has passed for six windows, and that the fault began there, a command ends the fault, and the lines leave their incident.

**What failed.** The released lines at once opened an incident for being blind. That counted as another outage of the place, and paged the acknowledged incident again. They now get none until their alerts are 32 windows old, which is when they got one before.

**Cost.** Up to about 1,024 questions a window, while shared lines are faulty and blind.

## A crash lost what a collector's own probes had found

**Problem.** To log the probes would not do, since a crash also loses the evidence of the windows before.

**Fix.** The collector logs the finding instead. When a line that is an outlier loses a probe, or any line loses three in a row, it forecasts the open window, at most once a second. A clear fault goes into the sample log, and counts after a crash where logged samples do.

**What failed.** At first the finding went through the next run's doubts. After an hour's stop those withheld it. The run that made it had no such doubt, so that run now decides.

**Cost.** A calm collector does nothing more. One with a new fault tests its lines up to ten times in that window. A line that is in doubt at the time gets no finding.

## A port stayed on two committees

**How it was found.** The audit's seed did not repeat the failure in two runs, but its record had been kept. The three lines had not been rewired, as we had thought: they were new. Each was given to the committee of one line that had been rewired to the port, and had yet to move.

**Cause.** To save time, an edit took a port's lowest line id for the port's committee. So each new line needed a move of its own, and the last missed one because it was faulty just then.

**Fix.** An edit counts the port's lines, with the same vote that a move uses. The audit's rule is unchanged.
