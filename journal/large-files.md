# Reading large files

`detect` and `backtest` held every sample, about 50 bytes each with the heap's slack. A week of one collector's lines, at a sample a
window, is a billion samples and would have needed 50 GB. Files written in an order that nothing had been tuned to showed two more
costs: decimal commas went through three patterns for each number, and `decide` spent 36% of its time in its index of names.

Times are medians of three runs of `scripts/measure-files`, in turn with the build before. The two columns of each pair share a machine and inputs.
Both later builds sort on disk and read commas without patterns; the last also has changes to the test itself.

| | before, 32 cores | with a second goroutine splitting rows | before, 2 cores | as kept |
| --- | --- | --- | --- | --- |
| `decide`, 2,000,000 lines | 22.6 s | 20.6 s | 26.0 s | 19.0 s |
| `decide`, 42 million lines | 42.3 s | 35.8 s | 45.0 s | 46.1 s |
| `detect`, in time order | 22.2 s | 23.9 s | 20.0 s | 21.2 s |
| `detect`, line by line | 54.1 s | 31.9 s | 50.7 s | 32.7 s |
| `backtest` | 17.7 s | 22.0 s | 19.2 s | 19.4 s |
| `detect`'s peak memory | 0.9 to 1.1 GiB | 70 to 87 MiB | 0.9 to 1.0 GiB | 69 to 84 MiB |

**Memory.** Streaming needs the rows in time order, and every line's name before the first window is printed, so it would take two
passes and could not read a pipe. We did not build it. The samples go instead to one temporary file in sorted runs of 16 MiB, which
takes any order. It gave the same bytes of output as before.

**A second core.** We expected a third off, since that was the share of splitting rows. It gave a tenth in `decide`, made `backtest` slower,
and cost 17% more CPU in all, so it was taken out again; commit 0ad1a71 has it. Trying the last name and its successor before the index
does more for `decide` in six lines, though nothing when no name repeats.

**Mistyped metrics.** A line in the log had listed the metrics, and was easy to miss. Refusing every name within a letter of another would
refuse `tx_power` beside `rx_power`, so that applies only to a name with too few rows ever to be tested. Names that differ in a number are
never slips. A slip of more than case or punctuation that runs through a whole line's samples still passes for a metric of its own.

## Byte order marks

0.4.0 began to drop the marks inside files that were joined, with `runes.Remove`. That decodes every rune, and took 37% of `decide` and 31% of `detect`. A search for the mark's three bytes does the same.

These are three runs each, in turn, on an otherwise idle machine of 32 cores. The inputs had 42 million reports, collector by collector, and 10.5 million samples. Every output had the same checksum.

| seconds | 0.4.0 | with the search | and a second core |
| --- | --- | --- | --- |
| `decide` | 32.4, 28.4, 29.2 | 18.8, 18.3, 17.3 | 15.8, 15.1, 22.6 |
| `detect` | 11.6, 11.8, 16.4 | 9.1, 8.0, 7.6 | 8.8, 8.1, 10.8 |
| `backtest` | 11.8, 11.9, 16.4 | 8.5, 7.9, 7.9 | 7.7, 8.1, 7.8 |

We built the second core again before reading the section above, and it lost again: a sixth off `decide` at best, nothing off the others, and a tenth more CPU. `lab/files/second-core.patch`, in commit e8680c6c, has it. The middle column is that code with no batch read ahead.

The targets of 12 s and 5 s are missed. Over half of what is left of `decide` is `encoding/csv` and the tidying of fields. A splitter of our own for rows without quotes might halve that, but would be a second CSV parser.
