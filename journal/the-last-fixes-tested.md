# The last fixes of 0.8, and the checks after them

## The main job at full size

**Question.** Does the last build keep the 5% and lose no clear fault over 200 windows at full size, with liars and storms, when its leader's machine and then most voters' machines lose their power? On one machine those share a disk and a kernel, and a killed process closes its connections. So it needs five machines for the voters, and some for the fleet and the readers.
