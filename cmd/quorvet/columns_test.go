package main

import (
	"io"
	"strings"
	"testing"

	"github.com/quorvet/quorvet/internal/model/topology"
)

func TestColumnsThatAreNotReadAreNamed(t *testing.T) {
	for header, want := range map[string]string{
		"Export\nLine ID;OLT;Port;regoin": `["OLT" "regoin"]`,
		"line,node,node name":             `["node name"]`,
		"line,,Node_ID,":                  "",
		"line,Address Since,export_stamp": "",
		"no,header":                       "",
	} {
		var warnings strings.Builder
		file := header + strings.Repeat("\nx", 1<<20)
		if again, _ := io.ReadAll(warnOfUnused(&warnings, "lines.csv", strings.NewReader(file), topology.LineColumns)); string(again) != file {
			t.Errorf("%q: the file was changed", header)
		}
		if got := warnings.String(); !strings.Contains(got, want) || want == "" && got != "" {
			t.Errorf("%q: warned %q, want %s", header, got, want)
		}
	}
}
