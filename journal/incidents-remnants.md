# What is left of a large incident

**Problem.** A line went back to any live incident that had held it in the last 32 windows. After a storm that is every line, so a new cut paged nobody.
Tests for the whole kind found four more cases:

| case | result |
| --- | --- |
| A fault begins before the storm's lines have left | It stayed in the storm, which never ended. |
| A cut's first line was in the summary of broken lines | The whole cut joined the summary. |
| A port or committee stays dark after a storm or a blindness | It was let go with the modems that are off. |
| Over a quarter of a cut comes back faulty | It stayed "without data". |

**Options.** The first two were rejected on paper.

1. Never let a line go back. A weak fault with slow polls would then page at every poll.
2. Under a quarter of the peak, take nothing in and hand over what is left. A storm that ebbs would page again at a quarter, a sixteenth, and so on.
3. Take nothing in under a quarter, and hand over under a twentieth. A relapse must be a twentieth of the peak, so what is handed over cannot return.

**Chosen: 3,** in `model/incident/remnant.go`. Blind lines that are let go are grouped once more, and a group returns only if a quarter of its lines do.
A node's incident hands nothing over, since a partial repair is still the same job.

**Cost.** I expected more incidents from weak faults with slow polls. There were none: `lab/incidents` gave the same incidents and pages as before,
on six full-size days (seeds 7101, 7103 and 7105 to 7107). The worst window after a blindness on 2,000,000 lines went from 41 to 90 ms, in one run each on a busy machine.
