# Three series that were read as something else

Suspected by the tester of the clients, and reproduced by a developer.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A link with one series for each state alerted for good after its repair. | The series for `down` was tested as a link. It had been 1 in the outage, and was 0 after. | Beside the series for `up`, the others are ignored. One that comes twice in its place is still tested. | `TestALinkWithASeriesForEachStateAlertsOnlyWhileItIsDown` |
| A poller sent `way=up` in place of `way=down`, and healthy lines alerted. | Any series took over from one that had stopped. | Another direction gets its own baseline. | `TestOneDirectionDoesNotTakeTheBaselineOfTheOther` |
| A counter of errors restarted at every other poll, and its line read as healthy. | It gave no rate, and a metric with no verdict was passed over. | From the third such window the line is blind. | `TestALineIsNotHealthyWhileItsCounterRestartsTooOftenForARate` |

**Cost.** A link whose label changes with its state alerts one poll later. A direction that is renamed, other than to a longer or shorter form, warms up again.
