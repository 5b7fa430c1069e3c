# Where a window's time goes

## The question

On the standard network, how far is each kind of window from the least time that its hardware allows, and is the gap work, a tail, or waiting?

One machine cannot say. There the fleet competes with the aggregators for cores, and the network has no delay, no loss and no limit.
