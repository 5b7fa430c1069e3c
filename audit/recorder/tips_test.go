package recorder

import (
	"slices"
	"testing"
)

func TestOnlyAnEarlierListThatNoneFollowsIsATip(t *testing.T) {
	links := []lateLink{{"none", "old"}, {"old", "old"}, {"old", "last"}, {"last", "last"}, {"in the record", "missed"}}
	if got := tips(links); !slices.Equal(got, []string{"last", "missed"}) {
		t.Errorf("got %q", got)
	}
}
