# Bursty totals on few lines

A total with no telling name, which rises only now and then, looks like a constant gauge that fails. A large collector soon has lines that have risen three times, but a small one does not.

Each line below takes a step in one poll of 100. A cell has the stories of 60 with a false alert, and their alerting windows, in 400 windows.

| a rise in a whole number that has never fallen gets no verdict if | 3 lines | 8 lines | 20 lines | price |
| --- | --- | --- | --- | --- |
| Some line has risen three times (before) | 47, 9,511 | 36, 4,384 | 40, 3,983 | |
| No line has wandered | not run | not run | not run | An alarm's flag and a storm on a constant gauge never alert. |
| Two lines have risen | 24, 992 | 5, 62 | 1, 7 | A storm on a constant gauge never alerts. |
| Over a twentieth of the lines rose in their warm-up, and none has ever fallen (chosen) | 26, 6,011 | 7, 1,461 | 3, 365 | A gauge that steps up in a warm-up blinds later rises, until some line falls. |

The two in the middle only turn a false alert into a lost one. The last uses what a constant gauge seldom does.
What is left is a metric on which no line moves in its warm-up. Its first steps are then the very samples of a gauge that fails, and it stays a known issue.

The chosen rule first blinded a faulty state that is sent as words: a change of config gave the words new codes, which was a rise in a warm-up. Words are now left out.
With `--quick --seed 7412 'total|^counter|^gauge|flag|^errors|unnamed|undeclared'`, no p-value of the scoreboard's 64 rows differed. Its committees have 96 lines, so that only shows no harm to larger collectors.
