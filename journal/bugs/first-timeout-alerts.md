# A poller's first timeout alerted

It was a known issue.

**How it showed.** One delay of 5 s among those of 20 ms alerted.

**Cause.** One sample counts once the other lines have shown no spikes.

**Fix.** A delay of over ten times the usual needs a second sample, as a reading of 0 does.

**Tests.** `TestAPollersFirstTimeoutDoesNotAlert`.

**Cost.** At one poll a window, such a fault is clear one poll later.
