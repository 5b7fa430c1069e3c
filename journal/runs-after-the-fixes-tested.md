# The runs after the fixes of wrong answers

All were on one busy machine of 32 cores, so their times say little.

## 200 windows at full size

At 3c253ef9, before the last changes to the leader's handover:

    quorvet demo --lines 2000000 --collectors 12000 --regions 25 --window 10s --source p-values --windows 200 --kill leader --kill-every 10 --address-changes 25 --aggregator-cores 2

No window was deferred, and all 273,061 clear faults were found, beside a tenth of liars. The mean FDP was 0.16%. The 20 kills gave 20 new terms, so there was no other election.
Its p-values are simulated, so it says nothing about the collector's test.

## The scoreboard

At 674782a2, on an unused seed: `go run ./audit/scoreboard --quick --lines 192 --liars none --polls 1m,5m,15m --seed 7731`.
For a million lines it gave 740 false incidents and 147 missed faults a day, with 22 false lines and 3,985 blind ones. **The FDP was 6.5%, which is over the bound.**
Deep dips, steps and decays of DSL margins, and delays' daily cycles, cause nearly all of it. Most of those rest on 2 to 7 incidents each. [The earlier figures](scoreboard.md) are of all polls, and cannot be compared with these.

## The simulator

At 1a7389a0, `audit simulate --hours 20 --seed 9100000` covered 21.5 hours and 1,115 faults before it was stopped for time, with one seed unfinished. **One rule broke, once:** `whole-ports`, at seed 9100006.

Three lines came to one port from elsewhere, at 6:50, 9:50 and 15:00. The move that took effect at 15:40 joined the first two to it. The third was still apart after the next move, at 23:00, and joined at 30:20.
The rule allows 15 minutes, counted for the port. Why two moves left the third line apart is not known, nor whether 0.6.0 does the same. No alert was lost. The rule is unchanged, and the fault is listed.

## Older reproductions

At 3dbca90e, 177 of 185 scripts for old and new bugs passed. Five of the others do not pass on 0.6.0 either. Of the remaining three:

| script | why |
| --- | --- |
| A slow committee's faults | It reads only late lists, and those faults are now [in addenda](lists-end-at-the-cutoff.md). A copy that reads both passes. |
| An ignored metric | It needs a rise of traffic to alert, which [no longer does](traffic-is-use.md). |
| An addendum's delay | A report just behind its window's last turn got 409, if the turn's result was applied before the leader's word that it was over. That is fixed, and six runs passed. |
