# A line's time down was tested and learnt

**Found by** testers, in six cases.

| case | how it showed |
| --- | --- |
| `report-light-after-power-cut-pages` | One walk of the light, stamped after the power's return, paged. |
| `use-power-flicker-pages` | A minute of power between two polls of the light paged at the end. |
| `use-second-power-cut-pages-as-blind` | A second cut within the hour left its lines blind for 20 minutes. |
| `page-power-blips-page-as-blind` | Three short cuts did the same. |
| `use-repaired-cut-alerts-until-light-poll` | A mended fibre alerted until its light was polled. |
| `record-return-of-power-pages` | The last poll without power shared a window with the first good one, and paged. A special case had already mended this, and is now gone. |

**Cause.** The collector tested the samples of the time down, counted them as outages, and only masked the result.

**Fix.** That time is a hole in the line's series, decided by each sample's time before the test. See [the design](../off-needs-proof.md).

**Test.** `TestNoPowerCutAlertsAndNoRealCutReadsOffOrHealthyWithAnyPollsSourcesAndRestarts`, and `TestAnAlertForACutEndsWithItsStateThoughItsLightIsPolledLater`.

**Cost.** A cut line's reasons no longer name its light. A bad splice shows at the next poll of the light, and the line is healthy until then.
