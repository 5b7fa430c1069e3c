package pages

import (
	"flag"
	"fmt"
	"testing"

	"github.com/quorvet/quorvet/internal/support/lengthy"
)

var (
	stories = flag.Uint64("stories", 300, "how many random stories to judge")
	from    = flag.Uint64("from", 0, "the seed of the first")
	told    = flag.String("story", "", "a story for TestOneStory to play")
)

func play(t *testing.T, s story, without ...verb) run {
	script := unfold(s, without...)
	return run{script, perform(t, script)}
}

// try returns a story's first failure, or nil.
func try(t *testing.T, s story) *failure {
	whole := play(t, s)
	if f := judged(whole.script, whole.seen); f != nil {
		return f
	}
	for _, twin := range twins {
		if !s.has(twin.without...) {
			continue
		}
		if f := twin.compare(whole, play(t, s, twin.without...)); f != nil {
			return f
		}
	}
	return nil
}

func mustParse(t *testing.T, text string) story {
	s, err := parseStory(text)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestOneStory(t *testing.T) {
	if *told == "" {
		t.Skip("give it one with -story")
	}
	s := mustParse(t, *told)
	r, before := play(t, s), "[]"
	for window, pages := range r.seen {
		if deeds := r.moments[window].deeds; len(deeds) > 0 {
			t.Log(window, story(deeds))
		}
		if now := fmt.Sprint(pages); now != before {
			t.Log(window, now)
			before = now
		}
	}
	if f := try(t, s); f != nil {
		t.Error(f)
	}
}

// A finding is a random story that fails, as it is once shrunk.
type finding struct {
	story   story
	failure *failure
}

func find(t *testing.T, seed uint64) *finding {
	s := randomStory(seed)
	first := try(t, s)
	if first == nil {
		return nil
	}
	found := &finding{s, first}
	shrink(s, func(shorter story) bool {
		f := try(t, shorter)
		if f == nil || f.rule != first.rule {
			return false
		}
		found.story, found.failure = shorter, f
		return true
	})
	return found
}

func TestRandomStoriesKeepTheManualsPromises(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for seed := *from; seed < *from+*stories; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if found := find(t, seed); found != nil {
				t.Errorf("-story '%v'\n%v", found.story, found.failure)
			}
		})
	}
}
