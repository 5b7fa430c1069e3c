# The judge of pages

**Problem.** Testers had found over thirty ways in which two things together hid an outage or paged for nothing. Each had a test of its own, and nothing looked for the next.

**Choice.** [The judge](../audit/pages/README.md) plays random stories to the real log, tracker and notifier, and checks what reaches a pager. Its rules were written from the manual, by somebody who changed no line of the tracker. The tracker's code was read afterwards, to sort the failures.

| option | why it lost |
| --- | --- |
| A second tracker, whose pages must be the same | The manual leaves many moments open, so it would have had to copy the first. The judge keeps two accounts of each line instead: when it must have a page, and when it may. |
| Knowing an open bug by the whole story | Most stories have a silence or an outage somewhere. Once a story is shrunk it needs each of its acts, so those say far more. |
| Nodes of 256 lines | Sixteen lines are then 5% of a node, and the rule for slow failures paged for cuts that grouping had lost. One hidden outage looked like a delay of 20 s. Nodes now have 512. |

## Results

On the seeds 300,000 to 309,999, at 26f87411, 85 stories of 10,000 failed. **So the tracker does not pass.** Six of those fitted no cause that was known by then, and each became a known issue. Expect about as many more from the next 10,000.
[Most of what follows has been fixed since](judge-what-stands.md#results). The seeds 0 to 299, which CI plays, have no failure.

All runs together found 27 new causes. These eleven hide an outage or delay its page:

| cause | stories of 10,000 |
| --- | --- |
| [Late alerts of lines that had been off](bugs/late-alerts-of-off-lines.md) | 11 |
| [Lines that go dark in a power cut](bugs/dark-lines-stay-in-a-power-cut.md) | 6 |
| [A rule takes a partly blind port's page](bugs/rule-takes-a-partly-blind-ports-page.md) | 6 |
| [An old page hides its node's cut](bugs/old-page-hides-its-nodes-cut.md) | 4 |
| [An outage of the cluster splits a cut](bugs/outage-splits-a-nodes-cut.md) | 4 |
| [`--up-to` splits a cut](bugs/up-to-splits-a-cut.md) | 4 |
| [A page ends though its repaired half has failed again](bugs/half-repaired-page-ends-while-down.md) | 2 |
| [Two silences](bugs/cut-stays-unpaged-beside-two-silences.md) | 1 |
| [A rule and a late, brief fault](bugs/rule-overlooks-a-late-brief-fault.md) | 1 |
| [A new rule and a line that has joined a page](bugs/new-rule-overlooks-a-paged-line.md) | 1 |
| [A late fault beside blind lines](bugs/late-fault-beside-blind-lines.md) | 1 |

The others page for nothing, twice, or for the wrong lines:

| cause | stories of 10,000 |
| --- | --- |
| [No minute after some silences](bugs/no-minute-after-some-silences.md) | 12 |
| [Late lost gasps](bugs/late-lost-gasps-page.md) | 8 |
| [Lines that await their cause](bugs/awaited-lines-page-once-they-stop-alerting.md) | 5 |
| [A rule's page ends an `--up-to`](bugs/rules-page-ends-an-up-to.md) | 4 |
| [A few blind lines page again](bugs/few-blind-lines-page-again.md) | 3 |
| [`--up-to` and an outage](bugs/up-to-pages-twice-after-an-outage.md), [`ticket_after`](bugs/ticket-after-changes-pages.md) | 2 each |
| [A removed rule](bugs/removed-rule-pages-after-a-silence.md), [a line that leaves a silence](bugs/moved-line-pages-silenced-ones.md), [a repair under `--up-to`](bugs/repaired-lines-count-as-their-up-to-ends.md), [blind ports under `--up-to`](bugs/up-to-adds-blind-pages.md), [repaired lines that move](bugs/page-follows-repaired-lines.md), [lines that are put back](bugs/rules-page-takes-returned-lines.md), [a standing fault that is found afterwards](bugs/standing-fault-found-afterwards.md) | 1 each |
| [A remnant with older tickets](bugs/remnant-rings-with-older-tickets.md), [a new leader and a new rule](bugs/new-leader-applies-rules-to-the-past.md) | Only on other seeds |

55f26849 has since fixed the page whose repaired half fails again, and the remnant. The other 25 are open. A rerun of the first 3,000 seeds after that fix showed [one more](bugs/page-ends-beside-freed-lines.md), which had been counted with it.

One more story met a known issue from before. None of these was tried on real processes, and their causes come from reading.

Three mistakes seem to lie under most:

1. Lines are grouped in the window in which they come, and never again. Under ten lines on each of two ports then stay two tickets, whatever kept them apart.
2. Many decisions read only the newest set. A line whose alert is late, or whose window was missed, is not in it.
3. The minute after a silence belongs to an incident, and not to a line.

## How sharp it is

On 162cce8b, 28 of the 300 stories of CI failed for no listed cause. In 26 of those, a page had lines that its reason did not cover. Three of the plain stories fail there too, two for a page that never comes. The copy needed only two names changed, and the helper that makes a cluster.

Seven bugs were also put into a copy of the tracker:

| bug | the 300 stories |
| --- | --- |
| A place never takes a rule's lines to make ten | Fail |
| `--up-to` spares no line in its last 5 minutes | Fail |
| There is no minute after a silence | Fail |
| A rule's lines are never lent to their place's page | Pass. A plain story was added, and fails. |
| Any number of alerts pass for lost gasps | The same |
| Lines are not young when their `--up-to` ends | Pass, and no story was found that fails |
| `ticket_after` holds a hospital's ticket too | The same. It may change no page. |

So 300 stories miss much, and a change to the tracker should get some thousands.

## Wrong guesses

Most early failures were the judge's own. A hospital that loses its gasp does page, since a rule counts any line that alerts. A line that is put back gets a new id. Going off ends no fault.
The README lists where the judge had to be more lenient than the manual.
