# Readers of storms took a voter to 1.1 GiB

Found by [the third test at full size](../size-third-test.md). Release 0.5.0 has both ways too.

**How it showed.** In a storm on 2,000,000 lines, where the manual allows 692 MiB:

- Eight runs of curl read the last eight windows: 1,105 MiB.
- After an outage, 40 readers asked for one window's `late/so-far`: 1,124 MiB. The console's list of windows did the same, to 841 MiB.

**Cause.** A list was rendered whole for a reader that takes no compression, at 73 MB, and recent windows were all rendered at once.
Late lists were decoded for every request, mostly just to be counted.

**Fix.** The cache holds only compressed lists, and a plain reader gets one part at a time. Recent windows but the latest are rendered in turn.
Late lists are counted without decoding, and decoded only for the one rendering that readers share.

**Tests.** `TestSlowReadersThatTakeNoCompressionHoldNoWholeStorm` (44 MiB before), `TestFurtherReadersOfAStormsLateAlertsDoNotDecodeThem`.

**Cost.** Each plain reader costs a decompression. A reader that is a few windows behind can wait for another such reader's rendering.
