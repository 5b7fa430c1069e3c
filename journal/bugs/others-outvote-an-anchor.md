# A new collector believed the others over a line's anchor

Found by the review of loosened tests.

**How it showed.** A line 12 dB under its anchor read healthy on a new collector, once the others had passed it for 32 windows. Liars and one member that had learnt the fault could so teach it to all newcomers.

**Cause.** The rule was meant for a collector whose own feed differs, and did not ask whether that was so.

**Fix.** Only a renewed anchor excuses the level, as in 0.4.0. The others are still believed if the metric depends on the place, most of the collector's lines miss their anchors, or they have seen the line recover.

A like change for a delay that is repaired in a move of its own size failed. Calling that line blind broke `TestAFaultInADelayIsMeasuredFromWhereItsHeirIs/on_every_line` and `TestAnHeirThatSeesNoFaultAsksAgain`, whose real faults give the same samples. It stays a known issue.

**Test.** `TestOnlyARenewedAnchorExcusesAWorseLevel`. `TestOnlyThoseWhoAreSentASeriesCanExcuseAWorseLevel` lost the case that asserted the bug.

**Cost.** Such a collector abstains on the line until the anchor is renewed.
