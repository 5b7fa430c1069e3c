# A low stated limit was never checked

**Found by** the project's own tests, as a known issue.

**How it showed.** With a `ping_limit` of 12 on modems that answer one ping a second, healthy lines were blind in a quarter of the windows, and some alerted.

**Cause.** Only volleys checked a limit, and they would pass a low one.

**Fix.** The members [try it together](../probing-escorts.md), within the limit.

**Test.** `TestALowPingLimitThatIsFarTooHighIsFoundOut`.

**Cost.** 50 s at the stated rate, once. A line that dies meanwhile alerts later. A limit that is up to twice too high is still believed.
