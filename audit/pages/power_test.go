package pages

import "testing"

func TestAPowerCutExplainsOnlyWhatFitsItWheneverTheAlertsCome(t *testing.T) {
	t.Parallel()
	for _, text := range []string{
		"power n0/p0 0 0; wait 1; dark n0/p0/0-15; wait 60",
		"power n0/p0 0 0; wait 10; cut n0/p0; late 1; repair n0/p0; wait 1; repair n0/p0",
		"outage 1 3; cut n0/p0-1/16-21; wait 1; power n0/p0 0 0",
		"lag 10; power n0 3 0",
		"power n0/p0 0 3; wait 1; outage 33 1",
		"cut n0/p0-1/8-15; wait 45; cut n0/p1/4-15; wait 1; cut n0/p1/16-23; outage 40 0; power n0/p0 0 0",
		"power n0/p0 0 3; wait 1; repair n0/p0; cut n0/p0/0",
		"power n0/p0 0 3; wait 2; failover; repair n0/p0; cut n0/p0/0",
		"power n0/p2 0 3; wait 1; dark n0",
		"hold 30; cut n0/p0/12; wait 1; power n0/p0 0 3; wait 1; dark n0/p0",
		"power n2/p2 0 0; wait 1; outage 1 3; repair n2/p2; wait 1; dark n0-2",
		"cut n0/p0/0-7; wait 1; power n0/p1 0 0; cut n0/p0-2/0-7; dark n0/p0/0-7",
		"late 12; power n0 3 0",
		"power n0/p0 0 0; wait 4; repair n0/p0; wait 1; dark n0/p0",
	} {
		t.Run(text, func(t *testing.T) {
			t.Parallel()
			if f := try(t, mustParse(t, text)); f != nil {
				t.Error(f)
			}
		})
	}
}
