# The fault that read healthy after its committee lost its disks

**Problem.** It was [seen once](collector-crashes.md): a second fault, six windows old at the loss. So was a line that failed in its warm-up and alerted after its repair, and a restore that left healthy lines blind.

**Method.** Each line of a simulated cluster gets its own onset, so one run tries every window from 30 before the loss to 30 after it. There were 11 stories for each onset: first and second faults, long and brief, after a collapse, an outage or loss. They ran with one loss or two, of all five disks or three.

| cluster | stories | result |
| --- | --- | --- |
| With anchors | 7,920 | None read healthy, outlasted its repair, or stayed blind. |
| New, with onsets in the first 30 windows, and a loss at 30, 45 or never | 180 | None outlasted its repair or stayed blind. See below. |
| With its anchors deleted, and onsets in the first 45 windows | 1,575 | None outlasted its repair. Those that failed in the warm-up are blind after it, or were learnt, as the manual says. Later faults were found late or not at all, since so many short ones had passed for noise. |
| Restored, with baselines from 6 minutes and 9 hours before | 2 runs | No line was blind, and nothing paged. |

The first two reports are from before lines had anchors, and the spare baselines that were suspected are gone. So their cause stays unproven, but no onset shows them now. A smaller sweep is a test.

**What it did find.** A level that collapsed in its warm-up was known for a fault, but had no verdict until the warm-up ended. A probe or a link passed the line meanwhile, for up to 16 windows in the test. Such a line is now blind.

**A wrong guess.** After the restore of 9 hours, 17 of 100 healthy lines alerted. The made-up lines drift, and their config tolerates no change at all. With the default config none did.
