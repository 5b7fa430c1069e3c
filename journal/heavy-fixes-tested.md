# A test of the fixes for heavy use

It found three bugs. The fixes had caused [false alerts from collectors of 0.5.0](bugs/old-collectors-miss-large-edit.md) and [a stall of the log](bugs/large-batch-stops-the-log.md), which are mended. [The third](bugs/silent-links-hide-a-new-address.md) is older, and open.

**Addresses.** Three real collectors pinged lines, of which 120 or 300 moved at a time, with and without mergers. During the put an aggregator was killed or paused, links were cut, or the collectors were restarted or suspended. In the end each probed every new address and no old one, and a dead line alerted.

**Reports.** 0.5.0 stored about 440 windows with storms, edits, silences and cut-off reporters, and the new program about 480 more. 120 reports were the same with and without the change to their writer.
Of the first 60, 12 differed from 0.5.0's own answers, with or without that change. The two that were read were by line, and had more rows: a moved line now has one for each place.

**Changed tests.**

- `TestAVotersNetworkCarriesALargeEditBeforeItsLinksTimeOut` counted only two links of three as in use. It counts all again, and passes with 468 MB of 500.
- `TestALargePutStaysWithinTheMemoryOfItsLines` has the same work and budget.
- `TestACommitteesLinksShareTheFactsOfALargeEdit` has the same factor on a quarter of the bytes.
- `TestAMergersExcerptTellsCollectorsWhatItsVoterWould` checks the same facts. `TestFactsOfAnySizeNeedNoFetch` covers the encoding that it now skips.
