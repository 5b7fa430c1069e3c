# Dead sites, slow fleets and the end of an outage

[The quiet rule](when-to-stop.md) failed at both ends of the turnout.

## A site with most of the seats

The leader made its last call once half of the committees had a view, and a view needs most of a committee. A dead site with four seats in seven left nearly none,
so every window took 10.2 s for as long as the site was down, and the few committees that could alert waited too. The audit saw this, and we had excused it there.

| option | outcome |
| --- | --- |
| Always call after 2 s | Not built: a fleet that is 3 s late would lose every weak fault, in every window. |
| Go by open connections | Not built: a site that loses power closes none for two minutes. |
| An owner tells the leader that its rush is over, if it has a fifth of its reports | Chosen. The first window takes under 0.85 s with 3 seats of 7 alive, and under 3 s with 2. |
| An owner measures its turnout against that of the last finished window | Chosen too. By itself it changes nothing, since the leader still waited for views. Together, every later window takes under 0.5 s, even with 1 seat of 7. |

A finished window has had its whole cutoff if any line was in doubt, so a slow collector counts as alive and a dead one does not. Liars can lower the mark by a tenth, no more.

What is left: when over 80% fall silent at once, the first windows wait for the cutoff. What has come could then be the liars' reports, ahead of a slow network's honest ones.
Nothing that has arrived tells these apart, so any rule that stops there lets a slow network lose its weak faults.

**A wrong guess.** We first let any owner that had once stopped waiting say so when it reached a fifth. With honest reports spread from 3 to 5 s, owners had stopped at 2 s with
the liars' alone, and said so at 3.3 s, in mid-rush. `TestTheWaitFollowsTheHonestArrivals` caught that. The rush must be over when they say it.

## The backlog after an outage

On 720 machines, collectors came back over 8 s, and owners took a lull for the end ([the run](figures.md#the-outage-that-we-did-not-plan)).

| option | outcome |
| --- | --- |
| A deferred window waits for its cutoff | Not built: liars who withhold would hold every backlog for 10 s, and windows that close just after the outage are not deferred but have the same trouble. |
| Most committees must have three quarters of their seats | Not built: by arithmetic, a tenth withholding fails it at 7 seats, or with few committees. |
| For a cutoff after an outage, wait a quarter longer than four fifths of all reports took | Chosen. It is the rule that lost to quiet only because four fifths may never come. Here that costs 10 s, once. |

The window whose turn it is keeps its own cutoff, so that a short outage defers nothing.

Full size on one busy machine, with liars who withhold: three aggregators were killed for 70 s, and two fifths of the fleet was frozen for the first 6 s after their start. One run each.

| | before | after |
| --- | --- | --- |
| Blind lines in the eight windows of the outage | 14,021 to 497,419 | 2 to 12 |
| Late alerts in them | 4 to 122 | 0 to 2 |

Most of those windows' late lists still say incomplete. A few lines were undecided, and a restarted aggregator cannot know what it had held.

## A committee that is split between owners

For some seconds after an owner returns, part of a committee reports to it and part to the standby. The set waited for such a committee only once the standby had told of its part.
Both stop at 80 ms, so a standby that was a little further away lost the race, and every line of the committee was undecided. A view that leaves most of its lines undecided now holds
the set until 0.2 s, told of or not. As before, that takes more than one committee in a hundred, which liars cannot arrange.

The same holds for a view that leaves most of its lines blind. A drill on a busy machine found that: two of five collectors had just been wiped, and the set went at 87 ms without a report that was sent at 44.
