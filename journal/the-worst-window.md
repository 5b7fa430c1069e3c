# The worst window at the large size

## The question

At 20 million lines on three sites, which phase holds a storm with a lost site, and which the return from an outage? How far is each from its limit, and do the changes that follow bring them closer?

One machine cannot say. It cannot hold 120,000 collectors' connections beside 42 aggregators with cores and links of their own, and earlier causes showed only with that many.
The smallest set-up that has them is the one of [the earlier runs](large-size-on-machines.md#the-set-up), with 221 cores.

The last runs ask two more questions that need separate machines. How do the large and the full size compare with 0.7.0 and the first baseline, in turn on the standard network? And how long does a calm set take with 12,000 real collectors, which need 360 cores?
