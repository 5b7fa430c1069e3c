package stream

import (
	"testing"
	"time"
)

// Each letter of polls is a second: a or b for the label that was polled in it, and x for both.
func TestAStateIsReplacedOnlyWithProof(t *testing.T) {
	const second = int64(time.Second)
	for name, c := range map[string]struct {
		polls string
		// These are the seconds of the first and last words of the states under a and b.
		a, b [2]int64
		want Relation
	}{
		"a rename":                    {"aaaaaaaabbb", [2]int64{0, 3}, [2]int64{8, 8}, Replaced},
		"one poll so far":             {"aaaaaaaab", [2]int64{0, 3}, [2]int64{8, 8}, Changing},
		"the old one had no polls":    {"        bbb", [2]int64{0, 3}, [2]int64{8, 8}, Unproven},
		"one poll had both":           {"aaaaaaaxbbb", [2]int64{0, 8}, [2]int64{8, 8}, Replaced},
		"two polls had both":          {"aaaaaaxxbbb", [2]int64{0, 8}, [2]int64{8, 8}, Beside},
		"a rolling rename is undone":  {"bbbbbbbxaaaaaaaxbbb", [2]int64{7, 9}, [2]int64{0, 15}, Replaced},
		"that with a device's stamps": {"bbbbbbbbaaaaaaaabbb", [2]int64{0, 9}, [2]int64{0, 18}, Replaced},
		"a slower link beside it":     {"aaaabaaaabbb", [2]int64{0, 9}, [2]int64{9, 9}, Beside},
		"a backup takes the counters": {"aaaaaaaabbb", [2]int64{0, 8}, [2]int64{0, 9}, Beside},
		"the old one speaks later":    {"aabbbbbbbbb", [2]int64{0, 9}, [2]int64{2, 10}, Beside},
		"a brief rename is undone":    {"bbbbbbbbaaabbb", [2]int64{8, 9}, [2]int64{0, 11}, Replaced},
		"the polls have gone back":    {"aaaabbbbaaa", [2]int64{0, 0}, [2]int64{4, 4}, Unproven},
	} {
		var polls History
		for at, letter := range c.polls {
			for _, value := range map[rune]string{'a': "a", 'b': "b", 'x': "ab"}[letter] {
				polls.Add(Spell{Rest: Labels("k=" + string(value)), First: int64(1+at) * second, Last: int64(1+at) * second})
			}
		}
		state := func(rest Labels, words [2]int64) Spell {
			return Spell{Rest: rest, First: (1 + words[0]) * second, Last: (1 + words[1]) * second}
		}
		evidence := Evidence{Polls: []History{polls}}
		if got := evidence.Relate(state("k=a", c.a), state("k=b", c.b)); got != c.want {
			t.Errorf("%s: the relation is %d, and not %d", name, got, c.want)
		}
	}
}

// Two links share eight polls of half a second. One goes on alone, and its first poll after a restart comes late.
func TestAPauseDoesNotMakeAnOverlapPassForOnePoll(t *testing.T) {
	const poll = int64(time.Second / 2)
	for _, oldStep := range []int64{poll, 0} { // A series that was loaded has none.
		old := Spell{Rest: "k=a", First: poll, Last: 30 * poll, Step: oldStep}
		next := Source{Identity: &Identity{Rest: "k=b"}, Since: 23 * poll, Newest: Sample{Time: 100 * poll}}
		for at := range int64(3) {
			next.Note(Sample{Time: (120 + at) * poll})
			evidence := Evidence{Polls: []History{{Spells: []Spell{old, next.Spell()}}}}
			if got := evidence.Relate(old, Spell{Rest: "k=b", First: 35 * poll, Last: 35 * poll}); got != Beside {
				t.Errorf("with an old step of %d, poll %d makes the relation %d", oldStep, at, got)
			}
		}
	}
}
