# An unknown word after a name was taken for a label

Found by the testers of the fixes, after [the first such bug](fix2-field-name-taken-for-label.md).

**How it showed.** `packet_loss_sent=20`, a count of probes, read as 20% loss and paged every line. `link_status_quality` was a link that had never been up.

**Cause.** Any word that was not on a list counted as a label. And any name with `packet_loss` in it was a loss ratio, whatever followed.

**Fix.** The feed says which bytes of a name came from `--metric-label`, and the baselines keep that. Other words are labels only if they are a direction or a side, or end in a number.
A loss ratio's name must end in `loss`, a unit or a word such as `avg`.

**Test.** `TestAnUnknownWordAfterANameIsNoLabel`, `TestAnyWordThatCameFromALabelLeavesALinkALink`.

**Cost.** A poller that itself builds a name such as `ifOperStatus_fibre` gets a plain metric, as does that name in a file for `detect`. So does a loss ratio with an unknown ending: give it a `limit`.
