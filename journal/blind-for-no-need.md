# A set that named lines blind for no need

## The problem

In three simulated audits, a set under a slow or half-deaf leader named lines blind although honest collectors had sent their verdicts at once. No fault was lost.
The runs do not repeat, so we read the records, and then the leader's rule. It has two holes, each of which a scripted test now shows:

1. A first owner on a slow link stops waiting with some reports still on their way. The second owner has their copies, but told nobody.
2. A last call asked only for committees with no view, or with half of their lines in doubt. One whose view was a report short was left out, though the set waited anyway.

The first fits one record, and the second the other two. We could not prove that from the records, which do not have the aggregators' notes.

## Options

| option | outcome |
| --- | --- |
| Make a last call whenever a view is short and leaves a line blind | Not built. One silent liar beside one borderline line would cost each set 0.25 s. |
| Second owners name their copies, and the set waits for any that could change a line | Not built. At 0.1% loss, a dozen copies a window overtake their reports, and most views have some weak line. Every set would wait for a fetch. |
| The same, but only for a line that would be blind or undecided | Chosen. It counts as one of the two fetches that liars could already cause. |
| A last call that is made anyway also asks for those committees | Chosen. It adds no wait. |
