package knownbug

import (
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/quorvet/quorvet/internal/support/must"
)

func TestTheManualListsExactlyTheKnownIssues(t *testing.T) {
	root, declared := os.DirFS("../../.."), regexp.MustCompile(`(?m)^func (TestKnownIssue\w+)`)
	var tested []string
	must.Do(fs.WalkDir(root, ".", func(path string, _ fs.DirEntry, err error) error {
		if err == nil && strings.HasSuffix(path, "_test.go") {
			for _, match := range declared.FindAllSubmatch(must.Get(fs.ReadFile(root, path)), -1) {
				tested = append(tested, string(match[1]))
			}
		}
		return err
	}))
	listed := regexp.MustCompile(`TestKnownIssue\w+`).FindAllString(string(must.Get(fs.ReadFile(root, "docs/known-issues.md"))), -1)
	for _, name := range slices.Concat(tested, listed) {
		if !slices.Contains(tested, name) || !slices.Contains(listed, name) {
			t.Errorf("%s must be both a test and in docs/known-issues.md", name)
		}
	}
}

type recorder struct {
	testing.TB
	failed bool
}

func (r *recorder) Errorf(string, ...any) { r.failed = true }

func TestACheckThatStartsToPassFails(t *testing.T) {
	for _, broken := range []bool{true, false} {
		r := &recorder{TB: t}
		if Shows(r, broken, "a made-up bug"); r.failed == broken {
			t.Errorf("with broken %v, failed is %v", broken, r.failed)
		}
	}
}
