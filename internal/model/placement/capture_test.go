package placement

import "testing"

// Every status and every scrape asks for it, and it visits the whole fleet.
func TestAnEpochsChanceOfCaptureIsWorkedOutOnce(t *testing.T) {
	e, err := Synthetic(1000, 300, 7, Key{})
	if err != nil {
		t.Fatal(err)
	}
	if allocations := testing.AllocsPerRun(100, func() { e.Capture() }); allocations > 0 {
		t.Errorf("asking again took %v allocations", allocations)
	}
}
