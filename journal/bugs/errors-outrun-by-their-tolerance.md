# Errors that straddled their tolerance were learnt

Suspected by a tester, and reproduced by a developer.

**How it showed.** At one poll a window, corrected errors rose to twelve times, with a noise of 30%. 46 of 50 lines read as healthy half an hour later. So did 26 of 50 at eight times their CRC errors, with a noise of 70%.

**Cause.** The guessed tolerance is a multiple of the level. The level followed each poll that was not yet suspect, so the tolerance soon passed the fault.

**Fix.** A window with one poll of errors teaches nothing within six polls of a bad one.

**Test.** `TestErrorsThatStraddleTheirToleranceAreNotLearnt`. On real processes, 9 of 10 such lines alerted, where 6 had.

| what was tried | result |
| --- | --- |
| Measuring from the hour's anchor, as with a stated tolerance | It found nearly all. But at a poll in 2 s, six times the corrections alerted in up to 95% of windows. |
| The fix, also with several polls a window | The same fault, in up to 94%. Those windows found twelve times already, unless errors were rare. |
| The fix, also with under three errors a poll | Three times the corrections alerted in 5% of windows, and six times in 26%. |

**Cost.** Six times the corrections, with a noise of 70%, alert in up to 10% of windows, where it was 7%. A fifth of such a line's polls are past ten times.

**Still open.** With under three corrections a poll, or if a fault's first polls are within the tolerance by chance, the level still follows it: `TestKnownIssueARiseToAFewErrorsAPollIsMissed`.
