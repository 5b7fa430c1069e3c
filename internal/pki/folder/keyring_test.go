package folder

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestBothStepsOfARekeyEndEveryEarlierKey(t *testing.T) {
	dir := t.TempDir()
	must.Do(Init(dir, options()))
	token := func() string { return must.Get(LoadClient(dir, principal.Operator)).Token }
	keyring, lost := must.Get(LoadAggregator(AggregatorDir(dir, 0))).Tokens, []string{}
	for range 2 { // The first is never finished.
		lost = append(lost, token())
		must.Get(must.Get(LoadOperator(dir)).Rekey())
	}
	valid := func(want bool, tokens ...string) {
		t.Helper()
		for i, token := range tokens {
			if _, err := keyring.Verify(token); (err == nil) != want {
				t.Errorf("token %d: %v", i, err)
			}
		}
	}
	valid(true, lost...)
	must.Do(must.Get(LoadOperator(dir)).DropOldKey())
	valid(false, lost...)
	valid(true, token())
}

func TestACopyOfPrivateFromBeforeARekeyIsRefused(t *testing.T) {
	dir := t.TempDir()
	must.Do(Init(dir, options()))
	path := filepath.Join(dir, privateDir, tokenKeyFile)
	ended, home := must.Get(os.ReadFile(path)), must.Get(LoadOperator(dir))
	must.Get(home.Rekey())
	must.Do(home.DropOldKey())
	must.Do(os.WriteFile(path, ended, 0o600))
	if _, err := LoadOperator(dir); err == nil || !strings.Contains(err.Error(), "before a rekey") {
		t.Errorf("got %v", err)
	}
	must.Do(os.WriteFile(path, must.Get(os.ReadFile(filepath.Join(AggregatorDir(dir, 0), tokenKeyFile))), 0o600))
	must.Get(LoadOperator(dir))
}

func TestNoAggregatorCanSignOnceTheKeyIsFromThisRelease(t *testing.T) {
	for _, shared := range []bool{false, true} {
		dir, options := t.TempDir(), options()
		options.SharedKey = shared
		must.Do(Init(dir, options))
		home, keyring := must.Get(LoadOperator(dir)), must.Get(LoadAggregator(AggregatorDir(dir, 0))).Tokens
		if old := must.Get(LoadClient(dir, principal.Reader)).Token; shared {
			must.Get(home.Rekey())
			must.Get(keyring.Verify(old))
			must.Do(home.DropOldKey())
		}
		must.Get(keyring.Verify(must.Get(LoadClient(dir, principal.Reader)).Token))
		if keys := keyring.current(); len(keys) != 1 || keys[0].Signs() {
			t.Errorf("from a shared key: %v; an aggregator has %d keys, or one that signs", shared, len(keys))
		}
	}
}

func TestARekeyReplacesASigningKeyThatWasLost(t *testing.T) {
	dir := t.TempDir()
	must.Do(Init(dir, options()))
	must.Do(os.WriteFile(filepath.Join(dir, privateDir, tokenKeyFile), must.Get(os.ReadFile(filepath.Join(AggregatorDir(dir, 0), tokenKeyFile))), 0o600))
	home, ana, old := must.Get(LoadOperator(dir)), principal.Identity{Role: principal.Reader, Name: "ana"}, must.Get(LoadClient(dir, principal.Reader)).Token
	if _, err := home.IssueToken(ana); err == nil || !strings.Contains(err.Error(), "rekey") {
		t.Errorf("got %v", err)
	}
	must.Get(home.Rekey())
	keyring := must.Get(LoadAggregator(AggregatorDir(dir, 0))).Tokens
	must.Get(keyring.Verify(old))
	must.Get(keyring.Verify(must.Get(home.IssueToken(ana))))
}

func TestARekeyLeavesAKeyToCopyForAnAggregatorWhoseFolderWasMoved(t *testing.T) {
	dir := t.TempDir()
	must.Do(Init(dir, options()))
	must.Do(os.RemoveAll(filepath.Dir(AggregatorDir(dir, 0))))
	must.Get(must.Get(LoadOperator(dir)).Rekey())
	if keys, err := loadTokenKeys(AggregatorDir(dir, 0)); err != nil || keys[0].Signs() {
		t.Errorf("it has no key, or one that signs: %v", err)
	}
}
