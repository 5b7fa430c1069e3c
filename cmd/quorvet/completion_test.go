package main

import (
	"slices"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
)

func TestCompletion(t *testing.T) {
	root := kong.Must(&commands{}).Model.Node
	if got := nextWords(root, []string{"quorvet"}, false); !slices.Contains(got, "version") || slices.Contains(got, "complete") {
		t.Errorf("commands: got %v, want version and no hidden command", got)
	}
	for line, want := range map[string][]string{
		"quorvet completion ":  {"bash", "zsh", "fish"},
		"quorvet completion -": {"--help", "--log-level"},
		"quorvet version ":     nil,
	} {
		words := strings.Split(line, " ")
		if got := nextWords(root, words[:len(words)-1], strings.HasSuffix(line, "-")); !slices.Equal(got, want) {
			t.Errorf("%q: got %v, want %v", line, got, want)
		}
	}
}
