# Blind lines were counted as faulty (U2)

**Found by** the tester of the console.

**How it showed.** 12 faulty lines and 144 blind ones of their node were titled "156 lines faulty".

**Cause.** A fault takes in the blind lines of its cut, and its title had only one count.

**Fix.** The title is now "12 lines faulty and 144 without data". A line that has its verdicts back, and has not alerted, is in neither count. Both kinds still count toward `critical`, since a cut shows as either.

**Tests.** `TestFaultyAndBlindLinesAreCountedApart`. In a browser: `TestFaultyAndBlindLinesAreShownApart`.
