# A sync ended a dead line's ticket when its name passed to another device

**Found by** a tester, as `ops4-netbox-passed-on-name-ends-fault`. 0.7.0 has it too.

**How it showed.** A dead device was renamed, and a healthy one took its name. The line got the healthy one's address, its ticket resolved, and the dead device became a new line that never alerted.

**Cause.** A line went to the object of its name first, so that a device can be replaced.

**Fix.** An object that has a line of its own takes no other. It is renamed in a pass after the name is free.

**Test.** `TestALineStaysWithItsDeviceWhenNamesPassAmongThem`, on 30 seeds.

**What the first fix broke.** If NetBox was rebuilt and its ids shifted, lines followed their old ids to their neighbours' addresses (`v3c-netbox-new-ids-shift-addresses`).
A line's address now decides first. An object whose line has gone to another counts as having none, which undoes a whole shift. And a pass is refused if over a tenth of the names have passed on. `TestNewIDsChangeNoLineUnlessSomebodyAcceptsThat` shows that.
A second tester showed a shift with no addresses (`w3p-netbox-new-ids-shift-lines-without-address`), so the other synced columns count too. With no column that tells devices apart, a few ids that change still look like names that have passed on.

**Cost.** A chain of names takes a pass for each link, and a ring stays as it is until one of them gets another name. Each pass says so. A spare that is synced already no longer takes over a subscriber's line by taking its name.
