package volatile

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

func memoryDir(t *testing.T) string {
	dir, err := os.MkdirTemp("/dev/shm", "quorvet-test-")
	if err != nil {
		t.Skip(err)
	}
	t.Cleanup(func() { must.Do(os.RemoveAll(dir)) })
	return dir
}

func TestAValueOutlivesItsWriterButNotACopy(t *testing.T) {
	lengthy.Test(t)
	dir := memoryDir(t)
	cell := must.Get(openIn(dir, "a"))
	if cell.Load() != nil {
		t.Fatal("a new cell has a value")
	}
	must.Do(cell.Store([]byte("old")))
	saved := must.Get(os.ReadFile(filepath.Join(dir, "a")))
	time.Sleep(2 * storeTime)
	if got := must.Get(openIn(dir, "a")).Load(); string(got) != "old" {
		t.Fatalf("it holds %q", got)
	}
	must.Do(cell.Store([]byte("new")))
	must.Do(os.WriteFile(filepath.Join(dir, "a"), saved, 0o600))
	if got := cell.Load(); got != nil {
		t.Fatalf("a copy that was put back gives %q", got)
	}
}

func TestAFolderThatOthersCanChangeIsRefused(t *testing.T) {
	open, link := memoryDir(t), filepath.Join(memoryDir(t), "link")
	must.Do(os.Chmod(open, 0o777))
	must.Do(os.Symlink(memoryDir(t), link))
	for _, dir := range []string{open, link} {
		if _, err := openIn(dir, "a"); err == nil {
			t.Errorf("%s was taken", dir)
		}
	}
}

func TestIdleCellsAreRemoved(t *testing.T) {
	dir, then := memoryDir(t), time.Now().Add(-2*keptFor)
	must.Do(os.WriteFile(filepath.Join(dir, "idle"), nil, 0o600))
	must.Get(openIn(dir, "used"))
	must.Do(os.Chtimes(filepath.Join(dir, "idle"), then, then))
	must.Get(openIn(dir, "very new"))
	if left := must.Get(os.ReadDir(dir)); len(left) != 2 || left[0].Name() != "used" {
		t.Fatalf("%v are left", left)
	}
}

// It looks idle after a long outage, or to a neighbour whose clock is ahead.
func TestACellThatIsOpenIsNeverRemoved(t *testing.T) {
	dir, then := memoryDir(t), time.Now().Add(-2*keptFor)
	cell := must.Get(openIn(dir, "open"))
	must.Do(os.Chtimes(filepath.Join(dir, "open"), then, then))
	must.Get(openIn(dir, "neighbour"))
	must.Do(cell.Store([]byte("kept")))
	if got := must.Get(openIn(dir, "open")).Load(); string(got) != "kept" {
		t.Fatalf("the next run finds %q", got)
	}
}

func TestACellWithoutRoomFailsAsItIsOpened(t *testing.T) {
	dir := memoryDir(t)
	must.Do(os.Symlink("/dev/full", filepath.Join(dir, "a")))
	if _, err := openIn(dir, "a"); err == nil {
		t.Fatal("it opens, and would fail at its first store")
	}
}
