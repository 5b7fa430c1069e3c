# A stall of 2 s lost an alert's reason for good

Found by the record check of 0.5.0.

**How it showed.** Two of three collectors were paused just as the leader asked why.

**Cause.** An unanswered question was never asked again.

**Fix.** It is asked again after 1, 3, 7 and so on windows, while collectors remember, within the same budget and behind all first questions.

**Test.** `TestAnUnansweredQuestionIsAskedAgainWhileCollectorsRemember`.

**Cost.** Up to eight more questions for a line that has no reason.
