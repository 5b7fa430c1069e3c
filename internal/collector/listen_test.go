package collector

import (
	"os"
	"testing"

	"github.com/quorvet/quorvet/internal/support/must"
)

func TestListeningAgainNeedsNoRoomOnTheDisk(t *testing.T) {
	c := idle(t, t.TempDir())
	record := func(address string) os.FileInfo {
		must.Do(must.Get(c.Listen(address, Feeds{})).Close())
		return must.Get(os.Stat(c.disk.path(addressFile)))
	}
	if first := record("127.0.0.1:0"); !os.SameFile(first, record("")) {
		t.Error("the same address was written again")
	}
}
