# A large put is built in steps, and temporary memory has one budget

## The problem

A put of every address was one command. It held the apply loop, and every set behind it, for seconds. Its first try was refused whenever a feed of addresses overtook it, so it was parsed twice.
Its body, a trial table for its risks and the command itself were all in memory at once, beside reports and answers that each had a bound of their own.

## Designs

| design | why not |
| --- | --- |
| Apply 4,096 rows at a time to the live table | It is not all or nothing. |
| Keep one command, and have replicas work out its result beforehand | A replica that has restarted takes the slow path, and must reach the same bytes. The result is still one write of 60 MB. Not built. |
| A shadow table, with each step an ordinary amendment | Built first. Applying took 14 s in all, and 7.5 s once chains were walked side by side. Lines behind one gateway were judged, and their pages rewritten, in every step: the test of bytes for each row failed. |
| **A shadow table, which is settled afterwards** | Chosen. Applying takes 2.5 s in all, in about 55 commands. |

`BeginEdit` fixes the edit's place in the order. Steps write rows to the shadow. Three passes then index the claims to addresses, judge them, and write the outcomes. `SwapEdit` makes it live.

- **Edits that overtake it** change the live table at once, and are made again on the shadow. So they are kept even if they change nothing in the live table.
- **Each page has two slots** on disk, and a bitmap says which is live. So the swap writes that bitmap, and copies no page.
- **The shadow's rows are marked with a revision that is yet to come.** So collectors fetch only what has changed, as after any edit.
- **The risks are read from the shadow**, so there is no trial table.
- **The Go client first makes an edit that changes nothing.** The position before that stands for a first try, so a feed's later edits no longer refuse the put.

## What each change gained

This is `go test -run xxx -bench APutOfEveryAddress -benchtime 2x ./internal/aggregator/api`: 2 million rows in random order, one replica in memory, on a busy machine. Each figure is one run.

| after | seconds |
| --- | --- |
| Steps that are ordinary amendments, with rows read as a stream | 29.0 |
| Chains walked side by side, no map for a row, and no look at a place that stays | 17.9 |
| Settling afterwards | 14.0 |
| Fetching each 64 rows' lines together | 12.8 |

We expected JSON to be the cost. It is a tenth. Most was waiting for memory, and what is left is spread over parsing, sorting and checking.

## Memory

Reports, answers, large bodies, a shadow and a backlog now count against 168 MiB. The first two wait for theirs. The others cannot, so they are charged at once, and the first two wait longer.
The charges are estimates by the number of lines, and no allocator enforces them. The cache of windows and the present reports keep their own bounds.

A voter's peak was mostly garbage: the live heap reached 480 MiB, and the process 720, which is the runtime's limit and 80 MiB outside it. So that limit is 50 MB lower.

## At full size

This is `audit/outside/full_size.py` for 13 windows, with a storm in every fifth, and two puts of every address in random order: five voters, 12,000 collectors, 40 readers and 40 busy ones.
Each build ran twice, side by side on 16 cores each of one machine, with no delay. The new build also has the day's other work, which is what made storms quicker.

| | 83d2bcfd | now | target |
| --- | --- | --- | --- |
| The first put | 110 s, 102 s | 20 s, 20 s | 20 s |
| The second, which replaces every address | The run ended first | 25 s, 24 s | 20 s |
| The slowest set that is no storm | 0.31 s, 3.5 s | 0.21 s, 0.24 s | 0.5 s |
| The slowest storm | 1.8 s, 2.3 s | 0.40 s, 0.47 s | |
| Elections | 0, 1 | 0, 0 | 0 |
| Reads that got a 503 | 35, 35 | 0, 0 | |
| The voters' peaks | 766 to 908 MiB | 681 to 809 MiB | 700 MiB |

No clear fault was lost, and no window deferred. **The target for memory is missed**, and so is that for a second put. No heap was profiled at this size. With 2,100 collectors, three voters peaked at 673 to 697 MiB.
The standard network and the large size were not run.

## Crashes

Three real aggregators took twelve puts of 400,000 addresses, beside a stream of small puts. In eleven, one or all three were killed late in the put. Nine puts were confirmed and whole, and three were uncertain and left nothing.
No confirmed small put was lost, and the three exports were the same each time.

## What it costs, and what is left

- If the aggregator that took a large put dies, the next large put waits about 30 s for the log to drop it.
- The start and the swap each overtake the small edits in flight, which clients send again. [Testing](large-edits-tested.md) found that such a repeat could undo the large put, which is now fixed.
- A put or an `apply` that also adds, retires or rewires lines is still one command. An `apply` still holds its file, and a trial table.
- One step of a settlement judges all the lines on one IP address, however many they are.

## Other commands

On 2 million lines with 14 windows, two of them storms, each timed once: `incidents` took 0.05 s, `report` 2.3 s, and 1.0 s by port, `inventory export` 2.4 s, `backup` 0.75 s and `restore` 1.2 s.
The worst is `report --by line`, at 5.7 s for 2 million rows. It was left as it is. No long history was timed.
