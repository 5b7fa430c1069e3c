# Stray dates made `backtest` hang

Found by the tester of limits and bad input.

**How it showed.** Rows from 1970 and 2000 gave 85 million windows.

**Cause.** Their gap was taken for a polling interval, so a verdict stood for decades. Bounding an interval that one gap had shown left the same with three stray dates.

**Fix.** No verdict stands for an interval of over a day, or 1,000 windows if that is more.

**Test.** `TestStrayDatesGiveFewWindows`.

**Cost.** A line that is polled less often is blind for part of the time.
