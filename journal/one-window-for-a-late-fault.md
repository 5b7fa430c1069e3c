# One window for a late fault

**Problem.** An alert needs most of a committee in one window. A sample that missed its window counted in whichever one was open when a member got it, and only once.
So members that restarted, reconnected or lagged by different times each found a short fault, and it never alerted. Testers showed that with restarts, with a relay, and with three pollers.

## The rules

1. **A sample keeps the window in which it was confirmed.** After a stop of any length, the next run reports on that window, and the fault is a late alert or in the addendum.
2. **A clear fault that was found by late samples is repeated** until the cluster has alerted, or for six times as long as the samples were late. After a minute no member takes them any more, so that is the most.
   The repeats begin only once the cluster has decided the first window without an alert. So members that are equally late repeat nothing, and nor do those in an outage: a member drops its repeats once its news is over three windows old.
   Members that have lost a relay are back within seconds, so they do not wait for that word.

The alert comes in the window in which the majority's last member gets the samples. That is no later than it would if all were as late as that one.

## Options

| option | result |
| --- | --- |
| Report every late sample for its own window. | Not built, though it is the right answer. A running member has already reported on that window, and its first report stands. Amendments need a new frame, and lists that stay open for a minute. |
| Hold each late fault until a minute after its sample, when all members have it. | Not built. Every late alert would be a minute old, even where all feeds are 3 s behind. |
| Repeat every clear fault that the cluster has not taken up. | Not built. It would also add up the brief troubles that members have on their own paths, and repeat an outage's faults after it. |
| Keep a lagging member [blind after two alerts](feeds-that-fall-behind.md#on-a-starved-fleet). | **Withdrawn.** Feeds 10, 30 and 50 s behind never alerted for a fault of 80 s. |
| The same, but only once the cluster has alerted, and for a bounded time. | Not built. A held ticket needs a further alert, so a fault that ends while its line is blind would still get none. |

Of 60 seeded committees with uneven lags, 16 failed before these rules and none after. Of 8 with staggered restarts, 7 failed before and none after.

## Costs

- An alert outlasts its repair by its feed's lag again, as in 0.7.0. On a starved fleet, the withdrawn rule had cut the false alerts from 7.5% to 0.2% in one run, and from 1.5% to 0% in another. That was not measured again.
- A repeated fault is in the set of a window in which it may be over.
- After a short stop, a brief fault is no longer in the first new set. Readers of sets alone do not see it.

## Left

- A member that had the samples on time does not repeat them. If the majority needs both such members and late ones, a fault that is shorter than their difference is lost: `TestKnownIssueAShortFaultIsLostBetweenAPromptMemberAndALateOne`.
- So is one that is shorter than the difference between two late members, if one is over six times as late as the other.
- Two late members' own brief troubles still add up, if the second comes while the first is repeated: `TestKnownIssueBriefTroublesOfTwoLateMembersAddUp`. Only a report that dates its fault could tell them apart.
- Weak faults are not repeated, nor those of a line whose last fault is still active. A restart forgets the repeats.
