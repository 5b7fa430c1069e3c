package main

import (
	"iter"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/alecthomas/kong"

	"github.com/quorvet/quorvet/internal/support/must"
)

var (
	invocation = regexp.MustCompile("(?m)(?:^\\s*|\\$ |do |`|; |\\(|until |cmd/)quorvet ([a-z][^`|;&#)\n]*)")
	link       = regexp.MustCompile(`\]\(([^):#]*)(?:#([^)]*))?\)`)
	heading    = regexp.MustCompile(`(?m)^#+ (.*)`)
	notInSlug  = regexp.MustCompile(`[^\pL\pN _-]`)
)

// pages yields the path and text of each page that matches a pattern below the repository's root.
func pages(patterns ...string) iter.Seq2[string, string] {
	return func(yield func(string, string) bool) {
		for _, pattern := range patterns {
			for _, path := range must.Get(filepath.Glob(filepath.Join("../..", pattern))) {
				if !yield(path, string(must.Get(os.ReadFile(path)))) {
					return
				}
			}
		}
	}
}

func TestTheManualNamesOnlyCommandsAndFlagsThatExist(t *testing.T) {
	root, checked := newParser(t.Context(), &commands{}, nil).Model.Node, 0
	for path, text := range pages("README.md", "docs/*.md", "docs/*/*.md", "audit/README.md", "internal/sim/README.md") {
		for _, match := range invocation.FindAllStringSubmatch(strings.ReplaceAll(text, "\\\n", ""), -1) {
			if word := unknownWord(root, strings.Fields(match[1])); word != "" {
				t.Errorf("%s: quorvet %s: there is no %s", path, match[1], word)
			}
			checked++
		}
	}
	if checked < 50 {
		t.Errorf("only %d commands were found", checked)
	}
}

func TestEveryAlertHasARunbook(t *testing.T) {
	alert := regexp.MustCompile(`\bQuorvet[A-Z][A-Za-z]+`)
	runbooks := heading.FindAllString(string(must.Get(os.ReadFile("../../docs/runbooks.md"))), -1)
	explained, shipped := alert.FindAllString(strings.Join(runbooks, "\n"), -1), []string{}
	for _, text := range pages("deploy/prometheus/rules.yml", "docs/paging.md") {
		shipped = append(shipped, alert.FindAllString(text, -1)...)
	}
	slices.Sort(explained)
	if slices.Sort(shipped); len(shipped) < 20 || !slices.Equal(slices.Compact(shipped), explained) {
		t.Errorf("the alerts are %v, and the runbooks %v", slices.Compact(shipped), explained)
	}
}

func TestEveryCommandsHelpHasAnExample(t *testing.T) {
	root := newParser(t.Context(), &commands{}, nil).Model.Node
	for _, command := range root.Leaves(true) {
		examples := invocation.FindAllStringSubmatch(command.Detail, -1)
		if len(examples) == 0 && command.Name != "version" {
			t.Errorf("%s has no example", command.Path())
		}
		for _, example := range examples {
			if word := unknownWord(root, strings.Fields(example[1])); word != "" {
				t.Errorf("quorvet %s: there is no %s", example[1], word)
			}
		}
	}
}

// unknownWord returns the first command or flag that the parser would not know.
func unknownWord(command *kong.Node, words []string) string {
	for _, word := range words {
		if name, isFlag := strings.CutPrefix(word, "--"); isFlag {
			name, _, _ = strings.Cut(name, "=")
			if !slices.ContainsFunc(slices.Concat(command.AllFlags(false)...), func(f *kong.Flag) bool { return f.Name == name }) {
				return word
			}
		} else if len(command.Children) > 0 {
			i := slices.IndexFunc(command.Children, func(n *kong.Node) bool { return n.Name == word || slices.Contains(n.Aliases, word) })
			if i < 0 {
				return word
			}
			command = command.Children[i]
		}
	}
	return ""
}

func TestLinksLeadSomewhere(t *testing.T) {
	for path, text := range pages("*.md", "*/*.md", "docs/*/*.md", "lab/*/*.md", "audit/*/*.md", "internal/*/*.md") {
		for _, match := range link.FindAllStringSubmatch(text, -1) {
			target, section := path, match[2]
			if match[1] != "" {
				target = filepath.Join(filepath.Dir(path), match[1])
			}
			if _, err := os.Stat(target); err != nil || section != "" && !hasSection(target, section) {
				t.Errorf("%s: [%s leads nowhere", path, match[0])
			}
		}
	}
}

func hasSection(path, slug string) bool {
	return slices.ContainsFunc(heading.FindAllStringSubmatch(string(must.Get(os.ReadFile(path))), -1), func(match []string) bool {
		return strings.ReplaceAll(notInSlug.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-") == slug
	})
}
