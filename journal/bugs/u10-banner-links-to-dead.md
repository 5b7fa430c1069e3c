# The banner linked first to a dead aggregator (U10)

Found by the tester of the console.

**How it showed.** With two killed, the first link was to the other one.

**Cause.** They were listed by index.

**Fix.** The page asks each one's `/healthz`, and lists those that answer first. Then come those that were serving when last heard.

**Test.** `TestTheBannerLinksFirstToAnAggregatorThatAnswers`.

**On the way.** The last status alone does not help when two die together. A browser that does not trust the cluster's authority, or an IPv6 address, still has only that.

**Cost.** The page's content policy allows that one path on the other aggregators.
