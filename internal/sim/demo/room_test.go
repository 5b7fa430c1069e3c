package demo

import (
	"strings"
	"testing"
)

func TestTheDemoRunsAsManyMergersAsItsFilesCallFor(t *testing.T) {
	t.Parallel()
	large := Config{Collectors: 120_000, Aggregators: 9, Sites: 3, PerProcess: 3000}
	withoutSite, full := large, Config{Collectors: 12_000, Aggregators: 5, PerProcess: 3000}
	withoutSite.Kill = KillSite
	for want, config := range map[int]Config{0: full, 24: large, 33: withoutSite} {
		if got, err := config.mergersFor(20_000); got != want || err != nil {
			t.Errorf("%d mergers, want %d: %v", got, want, err)
		}
	}
	if _, err := large.mergersFor(4096); err == nil {
		t.Error("4,096 files were enough")
	}
	large.Mergers = new(6)
	if _, err := large.mergersFor(20_000); err == nil || !strings.Contains(err.Error(), "--mergers 24") {
		t.Errorf("six mergers gave %v", err)
	}
}
