# edge-off-vouches-for-a-fault, edge-power-cut-outvotes-anchors and edge-off-line-holds-move

**Found by** a tester of collectors.

**How they showed.** A line was off while its committee was evacuated, or while its collectors lost their disks in a power cut. It came back with 8 dB less light, and read healthy for good. And a move waited for hours if over 2% of its lines were off.

**Cause.** The cluster's news has an off line as neither faulty nor blind. A collector took that for "the others see it well", so after 32 windows it gave up the anchor that the dark light did not fit. Many such lights also passed for a poller with other units. The move waited because an off line was listed as still learning.

**Fix.** The rule is that a line's time down is a hole in its checks too (`internal/collector/memory`):

- News from a time in which the line was off here vouches for nothing.
- A check stands still while its series' samples are passed over. A series that stops with its line is neither forgotten nor offered as one that the line can do without.
- A dead reading never outvotes an anchor. That covers a collector that has yet to be sent the line's state.
- The warm-up report leaves an off line out. That came with the rules of causes.

To mark off lines blind in the cluster's state was not tried. It would change what a logged command means, and put every line that is off at night in each committee's news.

**Tests.** The seeded `TestAPowerCutVouchesForNoLine`, `TestDarkLightsAreNoSignOfOtherUnits` and `TestASeriesThatStopsWithItsLinesPowerKeepsItsAnchor`. Each failed first.

**Cost.** A line that moves while it is off stays under check until it is back, and is asked about every 8 windows, as a blind one is. If it has no anchors yet and none of its old collectors is left, it comes back blind until it is accepted.
