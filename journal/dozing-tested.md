# Dozing, tested by a second person

## Decays that came later

With [dozing](dozing-series.md) forced, 4 of 18,900 drill faults were no longer in time. None was lost: each came one window later.
Of the 360 decays of `lab/detectors drills --seed 38207 decay`, 25 were found in another window than when awake.

| change | decays found in another window |
| --- | --- |
| None | 25 |
| The doze pulls the anchor in each window. We guessed that this was the cause, and it was a small part. | 20 |
| It also works out the noise in each window, with the full test's code | 0 |

A doze had held each step of the level to three times the noise that it fell asleep with. A decay makes the noise grow, so the level lagged.
On the unused seed 70419, all 1,080 steps and decays are now found in the same window, awake or dozing.

A doze has grown from 128 to 136 bytes. At polls of 10 s, `BenchmarkPlant`'s close took 16.9, 20.7 and 14.6 ms before, and 14.8, 24.3 and 17.9 after, in pairs on busy cores. So it may cost a tenth more, which that noise cannot show.

Two small differences remain. A doze does not go back to a former level until it ends, and it learns the range of its levels from fewer points. Neither changed a verdict that we saw.

## Real collectors

One feed of 2,400 lines and four metrics went to a collector that dozes, and to one from before dozing. It had two polls a second, and windows of 2 s. This was before the fixes on this page.
After five minutes it brought steps, decays, steps within the tolerance, stopped metrics and lines, counter resets, floods of errors, and a port that lost 1 dB. Then came an acceptance, a new config, and `kill -9`.

In 301 of 302 windows both had the same alerts, and as many blind lines. In the other, the new one had a real fault where the old had one more blind line. No healthy line alerted. `/explain` was the same, as were the graphs of a healthy and a decaying line.
The port was found, and still listed after the restart. A move was not tried on real processes: a test compares the anchors of dozing and waking series.

With dozing forced, five of the package's lengthy tests failed. Four fail with forced turns alone. The fifth counts how often calm series are pooled, which dozing makes rarer by design.
`BenchmarkPlant` had come to allow a false alert in each window. It passes without that, so it allows none again.

## Bursty totals

`calibrate --noise error-counter --lines 1000 --windows 400 --seed 55121` had about 40 healthy windows at 1e-7, and 3 at 1e-12. All were in the first ten minutes.
Its metric's name does not show a counter, so idle totals are read as gauges until a tenth have climbed. Their steps are withheld meanwhile, and teach the tails nothing. The first bursts after the change of kind then looked unheard of.

Now that doubt lasts for a warm-up after the change, unless the total has risen 24 times. It also outlasts one fall, which may be a restart. So a flood that begins just then is blind for up to 24 polls.
That seed now has no window at 1e-6. Of nine more seeds, with 120 windows each, two have a window or two at 1e-7, and none has any at 1e-9. One cause of those is a [known issue](../docs/known-issues.md).
