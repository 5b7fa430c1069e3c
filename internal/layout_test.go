// Package internal has no code of its own. Its test holds the folders to their rule.
package internal

import (
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// mayImport lists the other folders that each folder's code may import. Tests may import any.
// So the two programs share only the model and what lies under it, and neither holds any of sim.
var mayImport = map[string][]string{
	"support":    {},
	"raftlog":    {"support"},
	"display":    {"support"},
	"pki":        {"support", "model"},
	"model":      {"support", "raftlog"},
	"collector":  {"support", "pki", "model"},
	"aggregator": {"support", "pki", "model", "raftlog"},
	"relay":      {"support", "pki", "model", "collector"},
	"netbox":     {"model"},
	"offline":    {"support", "model", "display", "collector"},
	"sim":        {"support", "pki", "model", "collector"},
}

func TestFoldersImportOnlyWhatTheyMay(t *testing.T) {
	err := filepath.WalkDir(".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".go" || strings.HasSuffix(path, "_test.go") {
			return err
		}
		folder, _, _ := strings.Cut(filepath.ToSlash(path), "/")
		allowed, known := mayImport[folder]
		if !known {
			t.Errorf("%s is outside the layout", path)
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.ImportsOnly)
		if err != nil {
			return err
		}
		for _, spec := range file.Imports {
			imported, ours := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), "github.com/quorvet/quorvet/internal/")
			if other, _, _ := strings.Cut(imported, "/"); ours && other != folder && !slices.Contains(allowed, other) {
				t.Errorf("%s imports %s, but %s may import only %v", path, imported, folder, allowed)
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}
