package fdr

import "testing"

// Collectors and aggregators of different releases must agree on a key.
func TestAPlacesKeyIsAsDocumented(t *testing.T) {
	// printf '\5north\2n1\2p7' | sha256sum
	if key := KeyOf("north", "n1", "p7"); key != 0xb88688f4a82b114e {
		t.Errorf("the key is %#x", key)
	}
	if KeyOf("north", "n1", "") == KeyOf("north", "", "n1") || KeyOf("a", "bc", "d") == KeyOf("a", "b", "cd") {
		t.Error("two places share a key")
	}
}
