# The link to port-1 listed the incidents of port-10 to port-19

Found in use at 0.5.0.

**How it showed.** From the console's Network page.

**Cause.** It searched for the place's text.

**Fix.** `/v1/incidents` takes `region`, `node` and `port`, which it matches as a silence does.

**Test.** `TestALinkToAPlaceFiltersByThatPlace`, in a browser.

**Cost.** None.
