package placement

import (
	"bytes"
	"slices"
	"testing"
)

func TestReadSeatingAgreesWithTheWholeEpoch(t *testing.T) {
	epoch, err := Synthetic(1000, 20, 5, Key{1})
	if err != nil {
		t.Fatal(err)
	}
	data, err := epoch.MarshalBinary()
	if err != nil {
		t.Fatal(err)
	}
	seating, err := ReadSeating(bytes.NewReader(data))
	if err != nil {
		t.Fatal(err)
	}
	sameMembers := func(a, b Committee) bool { return slices.Equal(a.Members, b.Members) }
	if !slices.Equal(seating.Collectors, epoch.Collectors) || !slices.EqualFunc(seating.Committees, epoch.Committees, sameMembers) {
		t.Errorf("got %+v", seating)
	}
	if _, err := ReadSeating(bytes.NewReader(data[:20])); err == nil {
		t.Error("a truncated epoch was taken")
	}
}
