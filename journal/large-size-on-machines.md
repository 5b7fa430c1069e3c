# The large size on separate machines

## The question

Do the p99 and the start hold when 120,000 collectors, the mergers and nine voters each have cores and links of their own, across three sites?

One machine cannot say. There the fleet and the aggregators compete for 32 cores, so `demo` starts 12,000 collectors at a time.
A run with a lost site had 17 elections, which may have been the machine's fault or the product's. Its network also has no delay and no loss.
