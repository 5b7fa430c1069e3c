# A relay's replay made a former job pass for a second link

A tester found `core5-third-rename-after-restart-alerts`. A job went from a to b, c and a again during a fault, and the collectors restarted behind a relay meanwhile. The repaired line alerted for good.

The relay gave its last minute again, with polls under the former names. Those were held as a rival's, which then seemed to run beside the present job, and got a series of its own.

On a line with a state that is sent on change, such a poll is now only noted as history, if it is from before the present labels took over. So it is not tested, even if it really was missed. No format changed, and the path of plain samples is as it was.
`TestRepeatedPollsOfAFormerJobMakeItNoSecondLink` fails without that.
