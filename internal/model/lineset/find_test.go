package lineset_test

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/quorvet/quorvet/internal/model/lineset"
)

func TestFindAgreesWithTheSet(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		ids := rapid.SliceOfDistinct(rapid.Uint32Range(0, 200), rapid.ID).Draw(t, "ids")
		slices.Sort(ids)
		id := rapid.Uint32Range(0, 201).Draw(t, "id")
		position, size, rest, err := lineset.Find(append(lineset.Append(nil, ids), "rest"...), id)
		if err != nil || position != slices.Index(ids, id) || size != len(ids) || string(rest) != "rest" {
			t.Fatalf("got position %d, size %d, rest %q, error %v", position, size, rest, err)
		}
	})
}
