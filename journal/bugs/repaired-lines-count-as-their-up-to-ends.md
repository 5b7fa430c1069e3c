# Lines that were repaired in the last minute of their `--up-to` counted

**Found by** [the judge of pages](../the-judge-of-pages.md), in simulated time.

**How it showed.** Four covered lines fail with eight others of their node, and are repaired 40 s before their cover ends. The node then pages for all twelve.

    go test -v -run OneStory ./audit/pages -story 'spare n0/p0 90 6; cut n0/p0-2/24-27; wait 2; repair n0/p0/24-27'

**Cause.** Not traced. `place` takes lines that have alerted within a minute, but a whole port that is repaired so does not page.

**Fix.** A line whose cover has ended counts only if it has been down since. Its alerts of the last minute had counted.

**Test.** `TestStoriesThatOnceFailedPass` plays `spare n0/p0 90 6; cut n0/p0-2/24-27; wait 2; repair n0/p0/24-27`. It replaces `TestKnownIssueLinesThatWereRepairedInTheLastMinuteOfTheirUpToCount`.
