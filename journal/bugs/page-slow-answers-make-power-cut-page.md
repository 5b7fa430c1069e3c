# A slow answer counted as "no cause"

This covers `page-slow-answers-make-power-cut-page`, `scale-late-reports-page-a-power-cut`, K41 and the state that gives causes only as words.

**Found by** testers, on real processes. K41 and the words were in the project's own notes.

| bug | how it showed | cause | fix | test |
| --- | --- | --- | --- | --- |
| `page-slow-answers-make-power-cut-page` | With a round trip of 350 ms, a power cut paged on its pings. | The leader gave up after 300 ms. | It waits 3 s. Lines that were waiting go on for a minute if too few answer. | `TestASlowAnswerIsAwaitedForThreeSeconds`, `TestAnswersThatAreMissedDoNotEndTheWaitForACause` |
| The same, from reading | Quick liars could end the question. | It closed 30 ms after a majority gave one reason, whatever their causes. | It stays open while the silent members could decide the cause. | `TestLiarsNeitherCutShortNorProlongTheWaitForAnAnswerOnACause` |
| K41 | A third of a committee could hold back a blind page for 5 minutes. | That third was believed about power. | The rule is deleted. A split committee is already awaited for a poll, on a majority's word. | `TestAMinorityCannotMakeAFaultWaitForItsCause` |
| Words | A power cut paged on its pings. | Only states with declared causes were awaited. | So is a state that comes as words, unless a profile has it. | `TestAStateThatGivesCausesOnlyAsUndeclaredWordsIsAwaitedForOnePoll` |

`scale-late-reports-page-a-power-cut` had been fixed already, and still passes.

**Cost.** If most of a committee cannot answer, a page comes after 3 s and not 0.3. Pings beside an unknown state of words wait for one poll, even if its words never give a cause.
Collectors that do not tell the time between their polls have lost the third's protection while they are split.

**Tests changed.** `TestTheFirstPageSaysWhyOrGoesWithout` allowed 300 ms when nobody answers, and now 3 s. The row of K41 expects the opposite. Other helpers accepted both.
The first was run only after the fix had landed, and failed on main for three minutes.
