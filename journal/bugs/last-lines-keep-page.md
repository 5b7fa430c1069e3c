# A few last lines kept a page firing for good

**Found by** a tester of paging, with a real Alertmanager.

**How it showed.** One stray line kept a region's page after its nodes were silenced. Three lines kept their port's.

**Cause.** Taking silenced lines out lowered the incident's height to what was left. A remnant in the same place never left its incident.

**Fix.** The height stays if too few are left for a page, and such a remnant gets a ticket of its own.

**Test.** `TestAStrayLineKeepsNoPageFiringOnceTheOutageIsSilenced`, `TestAFewLinesOfOnePortKeepNoWiderPageOpen`.

**Cost.** One more ticket.
