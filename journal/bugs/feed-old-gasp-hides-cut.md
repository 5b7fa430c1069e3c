# A replaced modem's dying gasp was read back, and hid a cut

A tester found `feed-old-gasp-hides-cut`.

**How it showed.** New collectors read the states of the old serial number and the new from Kafka. The line was then off for good, even when it was cut. An old loss of signal alerted for good instead.

**Cause.** A state counted as replaced only if the collector had seen a polled metric change its labels. And all that was read back seemed to have begun at once, as parallel links do.

**Fix.** A state is also replaced if a sibling began after its last sample, and the line is polled under the sibling's labels alone. Relays have the same rule. The first record that is read of each series is kept, and dates its beginning. A state that is about to be found replaced or rivalled is not tested first, which had given one window's alert.

To date every series by its own stamp was rejected. A subscription begins with all its states, each stamped with its last change, so parallel links would seem to follow one another.

**Tests.** `TestAReplacedModemsStateThatIsReadBackHidesNoCutAndRaisesNoAlert`, `TestALinkThatIsReadBackBesideAnotherIsNotTakenForReplaced`.

**Cost.** Two links may differ only in a label that no profile names. A dead one with no counters then passes for replaced, if all that is read of the other is later than its failure.

The rule was too wide, and has been [narrowed](vf-second-link-taken-for-replaced.md).
