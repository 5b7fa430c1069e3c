package pages

import "testing"

// Each of these is the shrunk story of a bug that has been fixed.
func TestStoriesThatOnceFailedPass(t *testing.T) {
	t.Parallel()
	for _, text := range []string{
		"dark n0/p0/24-27; cut n0/p0/0-7; lag 60",
		"hospitals; late 2; cut n0/p0/0; wait 1; repair n0/p0/0",
		"splitters; cut n0/p0/0-7; silence n0/p0 12; wait 1; norules",
		"splitters; cut n0/p0/0-7; wait 1; spare n0/p0 30 42; cut n0/p0/16-31",
		"splitters; cut n0/p0-1/10-13; wait 45; retire n0/p0/10-13; cut n0/p0; wait 35; cut n0/p0-1/8-15; putback n0/p0",
		"cut n0/p0-2/0-7; silence n0/p0 60; silence n0/p0-1 12",
		"spare n0/p0 90 42; cut n0/p0-1/16-23; wait 60",
		"cut n0/p2/8-15; wait 22; cut n0/p1/16-23; outage 12 3",
		"silence n0/p0 30; cut n0/p0-2/0-7; wait 45; repair n0/p2",
		"hold 60; cut n0/p0-2/10-13; cut n4/p0-1/16-21",
		"spare n0/p0 90 18; outage 1 3; cut n0/p0",
		"dark n0/p0-1; repair n0/p1/16-23; wait 35; dark n0/p1",
		"silence n0/p0 60; cut n0/p0; move n0/p0/12",
		"cut n0/p0/0-7; wait 2; repair n0/p0; wait 4; splitters; failover",
		"cut n0/p0-1/16-23; wait 1; ack; cut n0/p0/31; wait 11; hospitals",
		"cut n0/p0/0-7; cut n0/p0/16-31; wait 1; repair n0/p0/16-31; move n0/p0/16-31",
		"splitters; cut n0/p0/0-7; wait 1; dark n0/p0/8-15",
		"cut n0/p0/16-31; wait 45; ack; cut n0/p0/8-15; wait 1; cut n0/p2/8-15",
		"spare n0/p0 90 6; cut n0/p0-2/24-27; wait 2; repair n0/p0/24-27",
		"silence n0/p0 30; cut n0/p0-1/8-15; wait 31; repair n0/p0",
		"splitters; cut n0/p0/16-21; wait 1; cut n0/p0/8-15; wait 1; repair n0/p0/8-15",
		"cut n0/p0-2/10-13; wait 1; ack; repair n0/p2; wait 10; outage 20 0",
		"spare n0/p2 90 42; cut n0/p2/8-15; wait 4; dark n0",
		"splitters; cut n0/p0/16-21; wait 1; outage 1 0; cut n0/p0/24-27; wait 1; repair n0/p0",
		"silence n0-3 60; cut n1/p0; wait 1; repair n1/p0; move n1/p0",
		"dark n0/p0/8-15; silence n0/p0/8-15 60; wait 23; cut n0/p0/0-7",
		"cut n0; wait 1; repair n0; cut n0/p0-1/16-23; wait 10; dark n0/p0",
		"cut n0/p0/16-31; wait 1; repair n0/p0/16-31; wait 8; cut n0/p0-1/24-27",
		"schools; cut n1/p1/12; wait 45; cut n0-2/p0-1; move n1/p1/10-13",
		"cut n0/p0-1; dark n0/p2; silence n0/p1 12",
		"schools; cut n1/p0/8-15; wait 1; dark n1/p0/8-15; wait 64; cut n1/p0/24-27",
		"splitters; cut n0/p0/16-31; wait 11; cut n0/p0/0-7; wait 22; cut n0/p0",
		"cut n0/p0/10-13; cut n0/p1/4-15; wait 1; dark n0/p1; silence n0/p0-1/10-13 12",
		"outage 10 3; cut n2/p2/0-7; wait 35; cut n2/p0/16-21; outage 1 0",
		"outage 12 3; cut n0/p2/0-3; wait 8; cut n0/p2/4-7; wait 10; failover; wait 17; cut n0/p0/16-23",
		"splitters; cut n0/p2/10-13; wait 1; outage 40 0; cut n0/p0/16-23",
		"splitters; cut n0/p0/16-23; wait 1; norules; wait 35; repair n0/p0; cut n0/p0/8-15",
		"splitters; cut n0/p0; cut n0/p1/0-7; wait 23; repair n0/p0/0-7; wait 8; cut n0/p0/0-7; wait 8; cut n0/p1/16-23",
		"splitters; cut n0/p2/8-15; wait 1; cut n0/p1/24-27; power n0/p0 0 0",
		"schools; silence n0-2/p0-1 60; cut n1/p1/8-15; wait 22; norules",
		"cut n0/p1/16-23; silence n0/p1/16-23 30; cut n0/p0/16-23; cut n0/p0-1/0-7; wait 1; silence n0/p0/16-23 30; ack",
		"cut n0/p1/16-23; silence n0/p1/16-23 12; cut n0/p0/16-23; cut n0/p0-1/0-7; wait 1; silence n0/p0/16-23 12; ack",
		"cut n0/p0/10-13; wait 1; dark n0/p0/10-13; wait 8; cut n0/p1/16-21",
	} {
		t.Run(text, func(t *testing.T) {
			t.Parallel()
			if f := try(t, mustParse(t, text)); f != nil {
				t.Error(f)
			}
		})
	}
}
