# Later pages of the console's Network never changed

**Found.** By a test of the console in Chromium. In a region of over 100 nodes, the second page and its figures stayed at one window under the tag `live`, even after a reload.

**Cause.** That list's cursor keeps to one window, and the console sent it again at each refresh.

**Fix.** Each refresh turns to the page anew. The Lines page also says now when it shows only the first matches.

**Test.** `TestALaterPageOfTheNetworkFollowsTheWindows`.

**Cost.** Page N takes N requests at each refresh. They share one count of the window.
