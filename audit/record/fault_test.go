package record

import "testing"

func TestFaultsReadBackAsWritten(t *testing.T) {
	for _, row := range []string{
		"1799155000.250000 1799155003.000001 kill down 0,3 leader",
		"1799155000.000000 never one-way cut 0/1,2",
		"1799155000.000000 1799155001.000000 skew none",
	} {
		if fault, err := ParseFault(row); err != nil || fault.String() != row {
			t.Errorf("%q read as %q, %v", row, fault, err)
		}
	}
}

func TestBadFaultsAreRefused(t *testing.T) {
	for _, row := range []string{"1 2 kill", "2 1 kill down 0", "1 2 kill dead 0", "1 2 kill down", "1 2 x cut 0", "1 2 x down first", "13:00 2 x none", "1799155000000 never x none"} {
		if _, err := ParseFault(row); err == nil {
			t.Errorf("%q was taken", row)
		}
	}
}
