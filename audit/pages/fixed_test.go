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
	} {
		t.Run(text, func(t *testing.T) {
			t.Parallel()
			if f := try(t, mustParse(t, text)); f != nil {
				t.Error(f)
			}
		})
	}
}
