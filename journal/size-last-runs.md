# Heavy use at full size

A model ran `audit/outside/full_size.py` on 12 cores of a busy machine. Its builds also wrote heap and processor profiles. Each ran once.

| build | windows | deferred | elections | MiB |
| --- | --- | --- | --- | --- |
| a327eeb4 | About 30, then stopped | 5 | 0 | 1,604 |
| With compressed facts, and fewer copies in [puts](bugs/large-put-is-copied.md) and [reports](bugs/report-grows-with-each-storm.md) | About 30, then stopped | 2 | Not counted | 1,192 |
| [No Status waits for facts](bugs/statuses-wait-for-large-facts.md) | 60 | 0 | 0 | 1,025 to 1,182 |
| [A large batch is let go](bugs/large-batch-stays-in-memory.md) | 110 | 0 | 1 | 980 to 1,043 |
| 94776dec, with no profiles | 200 | 0 | 5 terms, at two puts | 994 to 1,066 |

The last three lost no clear fault. **No run has stayed within the manual's 860 MiB.**
The first election came as the put of labels was applied, when the old leader's memory peaked. Its [likely cause](bugs/large-batch-stops-the-log.md) is the flushes that follow a large batch, which were new in that run.
The run of 200 windows had those flushes too. But its second change of leader came with a put of only 200,000 addresses, and is not explained. No run at this size has had the later fix.

## Where the rest goes

No one part is too large, but nothing bounds their sum. These are from heap profiles near the peaks.

| part | MiB |
| --- | --- |
| The batch that applies a large edit, which doubles as it grows | 64 or 128 |
| That edit's assembled command | 40 to 60 |
| Its request's body, on one voter | 110 to 130 |
| Each further table of facts: the new one, a trial for risks, or one that a slow export holds | 55 |
| A report by line | 103 |
| An old epoch that a report decodes | 44, and 122 while it does |
| The cache of rendered lists | 64 |

## What was not tried

- Having reports and large edits take turns. A reader's queue of reports could then hold up an edit, and the last run's largest heap had no report by line in it.
- Applying a large edit in several batches. That needs a new command, as [before](large-edits.md).
