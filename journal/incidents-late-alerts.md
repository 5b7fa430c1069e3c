# Late alerts and undecided lines in incidents

**Problem.** A late alert must page within 0.5 s, and count once through any failover. Liars can keep its list open for 10 s, and can make lines undecided at will.

**When to track it.**

| option | wait | why not |
| --- | --- | --- |
| With the final list | up to 10 s | Liars choose the wait. |
| With the next window | up to 10 s | It also counts in the wrong window, whose evidence does not show it. |
| As committed, replaying recent lists after a failover | none | An alert that has since recovered would open its incident again. |
| As committed, with a count of tracked late commands in each `Track` | none | Chosen. It costs one more commit for each batch. |

Only the last was built. In a simulated cluster with 30 ms round trips, Alertmanager had the alert 149 ms after the report was sent.
The alert is marked in its own window, so a rebuilt tracker agrees with one that never stopped. With over 100,000 lines in trouble, late alerts wait while a window is gathered.

**Undecided lines.** Counting them as blind would let liars page. But a dead committee's lines are undecided too, and must page.
I first planned to carry each line's last state through its undecided windows, which a new leader cannot rebuild.
It is not needed: the log says which lines are undecided though they have enough verdicts. Those count as seen, but never as well.
