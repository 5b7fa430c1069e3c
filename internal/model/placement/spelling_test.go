package placement

import (
	"strings"
	"testing"

	"github.com/quorvet/quorvet/internal/support/must"
)

func TestPlacesThatDifferOnlyInCaseAreRefused(t *testing.T) {
	const header = "line,region,node,port\n"
	for rows, want := range map[string]string{
		"a,North,n1,1\nb,north,n2,1\n":    `row 3: "north" differs only in case from "North" in row 2`,
		"a,north,OLT,1\nb,north,olt,2\n":  `"north/olt" differs only in case from "north/OLT"`,
		"a,north,n,Gi1\nb,north,n,gi1\n":  `"north/n/gi1" differs`,
		"a,north,OLT,1\nb,south,olt,1\n":  "",
		"a,North,OLT,1\nb,North,OLT,1a\n": "",
	} {
		_, err := ReadInventory(strings.NewReader(header+rows), nil)
		if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", rows, err, want)
		}
	}

	b := NewBuilder(nil)
	for line, region := range map[string]string{"a": "North", "b": "north"} {
		if _, err := b.Add(line, Place{Region: region}); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := ReadInventory(strings.NewReader(header+"a,North,n,1\nb,north,n,1\n"), b.Build()); err != nil {
		t.Errorf("an inventory that already had both: %v", err)
	}
}

func TestASpellingThatWasCorrectedCannotComeBack(t *testing.T) {
	const header = "line,region\n"
	slip := must.Get(ReadInventory(strings.NewReader(header+"a,North\n"), nil))
	corrected := must.Get(ReadInventory(strings.NewReader(header+"a,north\n"), slip))
	_, err := ReadInventory(strings.NewReader(header+"a,north\nb,North\n"), corrected)
	wantError(t, err, "differs only in case")
}
