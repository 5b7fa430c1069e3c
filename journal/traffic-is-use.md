# Traffic is use, and only its fall is a fault

**Problem.** A household's first surge alerted, and so could the end of a long download, for hours. The [scoreboard](../audit/scoreboard/README.md) also found two faults that no test had.
At polls of 5 minutes a trunk's daily cycle alerted, and a fall to a tenth read healthy every time: the baseline lags by two hours there, so the cycle passes for noise as large as the level.

**Choice.** With no stated `bad` or `tolerance`, a rise is no fault. Among households only a stop alerts, and any other fall that would is blind.
All steady traffic has a floor, the least level that it has come to by degrees, and is blind under a third of that. That replaced the rules for a first session and a first surge, and two saved fields.

| `--quick --polls 10s,1m,5m,15m`, seed 1, a million lines | before | after |
| --- | --- | --- |
| Households' false incidents a day | 1,028 | 0 |
| Households that alert at any moment | 928 | 0 |
| Households that are blind | 1 | 128 |
| A trunk at a tenth, polled every 5 minutes: share of the fault that reads healthy | 100% | 4% |
| The same among households | 100% | 32% |
| The same among households, polled each minute | 2%, and it alerts | 30%, and it is blind |

The last row is the price: about 0.2 faults a day are blind, where they alerted. Its healthy share is of second falls within a day. A line that had fallen and come back among households was taken for one, until [that was narrowed](counters-tested.md).

**What failed.**

| attempt | result |
| --- | --- |
| Treat a rise as an improvement, which a baseline waits to learn | The former level then widened the tolerance past zero, and 3 of 24 stops during a download were missed. Now a small surge only notes the level that it left. |
| Withhold only falls with p over 1e-7 | A trunk's evening still gave 11 of its 41 false incidents. Up to 1e-12 it gives none. |
| Withhold every fall with p over 1e-12 | A fall to a tenth took 412 s to alert, and not 89. So one under the floor is not withheld. |
| Give a floor to young lines among households | Those that warmed up in a session were blind after a move, for up to 115 windows. |

One wrong guess was in the story: a trunk that began to download was also given a new level, and 58 of its 59 false incidents stayed.

**Limits.** A first download that ends in total silence is a cut line, and a 32-bit counter hides whole wraps. Each has a test with its two worlds.
