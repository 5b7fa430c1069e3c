# Finished work paged if it bounced a line four times

**Found by** a tester of the paging fixes. 0.5.0 paged after two.

**Cause.** Such a line needed 24 well windows to leave its incident, and the audit allows an open incident only six without a page.

**Fix.** A line whose last alert came under a silence leaves after six. Excusing it for longer had worked only with a looser audit, and was undone. Work still pages if its lines [read blind](acknowledgement-covers-blind-pause.md).

**Test.** The stories of bounces in `TestOnlyWorkThatIsSeenFinishedOutlastsItsSilenceWithoutAPage`.
