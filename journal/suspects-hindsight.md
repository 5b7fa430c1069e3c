# Early, late, or lying

**Problem.** A collector that polls all its lines at one moment, before its peers, reports a large fault exactly as a flooder would.
`TestPollingAllLinesFirstOrLastIsNotLying` named honest collectors in 28 of its first 48 cases, often more than ten of 21. It also showed the mirror
images: the last to see a recovery looks like a flooder, and the last to see the fault like a hider.

**Options.** One window cannot tell these apart, so every option waits or needs more data.

| option | result |
| --- | --- |
| Put the polling interval in reports | Not built. It changes the wire format, and a liar can claim any. |
| Name after 30 windows instead of 5 | Not built. A sleeper floods for 5 windows in 25, and would never be named. |
| Hold floods until peers confirm them; guess at gradual onsets for hiders, as before | No honest flooder on clear faults, but up to 90 of 945 honest hiders with liars in the committee. |
| Hold both until later windows settle them | Chosen. It replaced the onsets. |

**What failed on the way,** in `go run ./lab/incidents seldom` unless noted:

- Confirmation by a majority in one window. A weak fault shows only in the window of each collector's first poll, so 251 of 945 were named
  as flooders. Backers now add up over the windows.
- Waiting on each of a hider's disputes. Only 1,067 of 1,200 hiders were named in 30 windows (`suspects`, seed 52). One proven dispute now ends the waiting: 1,146.
- Taking a passing majority for a fault's end. A sleeper made a majority with the first pollers and then left it, which framed 6 of 945. A fault is
  now over when only known flooders list it.

**Cost.** On seed 52, at rho 0 and 0.9, hiders named fell from 1,151 and 1,173 to 1,146 and 1,164, and creepers from 1,200 to 1,181 and 1,177. A steady flooder that
leaves out the modems that are off is named in its 30th window, not its fifth. A quiet committee's review went from 33 to 50 µs.

**What cannot be fixed here.** A fault shorter than the polling interval is seen by a few, who repeat it until their next poll and then take it back.
A sleeper sends the same reports, so no rule on reports names one and spares the other. [suspects-polling.md](suspects-polling.md) goes on from there.
