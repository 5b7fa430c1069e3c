# A test of habits, reports and kept reasons

This tests [the habits of places](pages-too-many.md) and [reports](reports.md).

## Habits

These ran on the tracker alone, since they take weeks of its time.

| found | now |
| --- | --- |
| From its third day, a gradual daily fault had only its lines' tickets. Without data, it had none. | Its port or node gets one ticket. |
| Two slow outages nine days apart, or two that were repaired 19 days ago, hid a third. | Nights count for a week. |
| Two outages of 84 hours, a week apart, delayed by 55 hours the page for one that began on another day. Offices that stayed on, and died seven hours after closing time, did not page either. | A line that is still up 4 to 5 hours after its usual time is awake. |
| Nothing bounded the lines whose habits were renewed. | Those of 16,384 ports are, at a time. |

An hour's change of the clocks gave no page. A port that did not wake paged 2 hours later, and a node that was cut at night paged within three windows.

My first ticket also took lines from a place's own warning. With it, I let three awake lines page in a place that is under a quarter down. Two slow deaths in the lab then paged 66 and 78 minutes later, so both went.
The lab's table is now the same as without the ticket, on seeds 6607, 9341 and, with `--blind`, 9342.

One run had 20 million lines, with half of the modems of 20,834 ports off for 23 nights. The diary took 78 MiB in memory and 101 MiB stored, and an hour's entry 0.5 MB.
On a busy machine, a window took 20 ms, every sixth 150 to 360 ms, and every thirtieth up to 570 ms.

**Warm-ups.** With 3, 5 and 21 seats, no lying minority alone made a line count as warming up. Beside honest collectors that are, it can stretch the 30 polls by half.
A new leader counts them afresh, which delays only the page for a warm-up that never ends.

**Limits.** The three hold. The region that pages each evening is a fourth: noise that strikes those lines at once each evening gives the same alerts, so it pages.
A gradual daily fault is a fifth, and the only one whose answer is a ticket where one of the pair needs a page.

## Reports

Three aggregators ran with windows of 250 ms, three JSON reporters and about 60 lines, some with formulas and quotes for names.
The data folders began under 0.4.0. Then came kills, 17 s with no majority, 65 edits, 69 silences, a restore and pruning.

A separate program counted each line's milliseconds from the windows, late lists and silences. All 2,537 rows agreed, for 24 periods at four levels.
At first a silence from before the cluster's first window differed. It does not count, and the manual now says so. Times without a zone are refused with an example.

## Reasons

Reasons waited for every earlier late list. One stayed open for 5 minutes, which at that window is longer than collectors remember. So 62 of 84 sampled alerts of that time had no reason.
The leader now waits for 180 windows at most, and 1 of 91 had none. A spell that began before the upgrade has no reason until it is asked again.
