# The console misled in seven small ways

Found in use at 0.5.0. In each, a view left out a state that the data had.

| how it showed | now | test |
| --- | --- | --- |
| A retired line's reports were "no longer held". | It "was not watched". | `TestARetiredLineHasNoEvidenceSinceItIsNotWatched` |
| Its graph did not mark that time. The command line printed a zero byte there. | Both mark it. | `TestAGraphMarksTheTimeInWhichItsLineWasNotWatched`, for the command line |
| The count of incidents not taken left out silenced ones without a word. | It names them. | `TestSilencesAreShownTruly` |
| Activity did not say what was silenced, or for how long. | It does, for the newest 1,000 silences that are kept. | The same |
| A silence lifted before its start showed that as its end. A phone showed no start. | "never began", and the start of a pending one. | The same |
| The second of two who acknowledged at once was told nothing. | A dialog names the first. | None: it needs a click between two refreshes. |
| Export CSV did nothing for a refused period. | It is disabled. | `TestAReportThatIsRefusedCannotBeExported` |
