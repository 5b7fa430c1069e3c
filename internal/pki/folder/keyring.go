package folder

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/pki/identity"
)

// A key file has a row for each key. The first is the newest. During a change of keys, further rows hold those before it.
func keyFile(keys []identity.TokenKey) file {
	var text []byte
	for _, key := range keys {
		text = fmt.Appendln(text, key.Text())
	}
	return file{tokenKeyFile, text, secret}
}

// aggregatorsKeyFile leaves out what signs.
func aggregatorsKeyFile(keys []identity.TokenKey) file {
	var checking []identity.TokenKey
	for _, key := range keys {
		checking = append(checking, key.ForChecking())
	}
	return keyFile(checking)
}

func loadTokenKeys(dir string) (keys []identity.TokenKey, err error) {
	path := filepath.Join(dir, tokenKeyFile)
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	for row := range strings.SplitSeq(strings.TrimSpace(string(data)), "\n") {
		key, ok := identity.ParseTokenKey(strings.TrimSpace(row))
		if !ok {
			return nil, fmt.Errorf("%s is damaged, or in a format that this build does not know", path)
		}
		keys = append(keys, key)
	}
	return keys, nil
}

// Keyring checks tokens against the keys that a folder holds at that moment, so
// that a running aggregator follows a change of keys. It is safe for concurrent use.
type Keyring struct {
	dir string

	mu       sync.Mutex
	keys     []identity.TokenKey
	loadedAs fs.FileInfo
	// brokenAt is when the file was first found unusable, or zero.
	brokenAt time.Time
}

// copyTime is how long callers wait for a key file that may be in the middle of a copy.
const copyTime = time.Second

func loadKeyring(dir string) (*Keyring, error) {
	keys, err := loadTokenKeys(dir)
	return &Keyring{dir: dir, keys: keys}, err
}

// load returns the file's keys. With an error, they are the last that it held.
func (k *Keyring) load() ([]identity.TokenKey, error) {
	for {
		keys, brokenFor, err := k.reload()
		if err == nil || brokenFor >= copyTime {
			return keys, err
		}
		time.Sleep(copyTime / 50)
	}
}

func (k *Keyring) reload() (keys []identity.TokenKey, brokenFor time.Duration, err error) {
	info, err := os.Stat(filepath.Join(k.dir, tokenKeyFile))
	k.mu.Lock()
	defer k.mu.Unlock()
	if err == nil && (!os.SameFile(info, k.loadedAs) || !info.ModTime().Equal(k.loadedAs.ModTime()) || info.Size() != k.loadedAs.Size()) {
		if keys, err = loadTokenKeys(k.dir); err == nil {
			k.keys, k.loadedAs = keys, info
		}
	}
	if err == nil {
		k.brokenAt = time.Time{}
		return k.keys, 0, nil
	}
	if k.brokenAt.IsZero() {
		k.brokenAt = time.Now()
	}
	return k.keys, time.Since(k.brokenAt), fmt.Errorf("%w: %w", identity.ErrKeyUnreadable, err)
}

// current returns the keys that were last read.
func (k *Keyring) current() []identity.TokenKey {
	keys, _ := k.load()
	return keys
}

// Check says whether a change of keys is unfinished, or why no token is accepted.
func (k *Keyring) Check() (rekeying bool, err error) {
	keys, _, err := k.reload()
	return len(keys) > 1, err
}

// Newest returns the key of new tokens.
func (k *Keyring) Newest() identity.TokenKey { return k.current()[0] }

// Issue returns a token under the newest key.
func (k *Keyring) Issue(id principal.Identity) string { return k.Newest().Issue(id) }

// Verify returns whom a token was issued to, under any of the keys. While the file is unusable it returns
// identity.ErrKeyUnreadable, and names the holder only of a token under the newest key that was read.
func (k *Keyring) Verify(token string) (who principal.Identity, err error) {
	keys, err := k.load()
	if err != nil {
		who, _ = keys[0].Verify(token)
		return who, err
	}
	for _, key := range keys {
		if who, err = key.Verify(token); err == nil {
			break
		}
	}
	return who, err
}

// Rekey makes a new token key, and issues every token in the folder again under it. It does
// so even if a change is under way, whose key may be the one that was lost. All older keys
// stay valid until DropOldKey. It returns the number of tokens.
func (o *Operator) Rekey() (int, error) {
	if err := o.writeKeys(append([]identity.TokenKey{identity.NewTokenKey()}, o.Tokens.current()...)); err != nil {
		return 0, err
	}
	return o.reissue()
}

// DropOldKey ends what Rekey began.
func (o *Operator) DropOldKey() error {
	keys := o.Tokens.current()
	if _, err := o.reissue(); err != nil { // In case Rekey was interrupted.
		return err
	}
	return o.writeKeys(keys[:1])
}

// Rekeying reports whether an old token key is still valid.
func (o *Operator) Rekeying() bool { return len(o.Tokens.current()) > 1 }

// writeKeys writes the key file here, and in the members' folders. It makes any that was moved away, or only the signing key would be left to copy.
func (o *Operator) writeKeys(keys []identity.TokenKey) error {
	err := replaceFile(o.Tokens.dir, keyFile(keys))
	for _, member := range o.Aggregators {
		dir := AggregatorDir(o.Dir, member.Index)
		if err == nil {
			err = errors.Join(os.MkdirAll(dir, 0o755), replaceFile(dir, aggregatorsKeyFile(keys)))
		}
	}
	return err
}

// reissue signs each token again where it lies. A role's file may hold a copy of a named token.
func (o *Operator) reissue() (count int, err error) {
	var paths []string
	for _, role := range principal.TokenRoles {
		paths = append(paths, filepath.Join(o.Dir, TokenFile(role)))
	}
	entries, err := os.ReadDir(filepath.Join(o.Dir, tokensDir))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	for _, entry := range entries {
		if strings.HasSuffix(entry.Name(), ".token") {
			paths = append(paths, filepath.Join(o.Dir, tokensDir, entry.Name()))
		}
	}
	for _, path := range paths {
		holder, expires, err := o.readToken(path)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return count, fmt.Errorf("%s cannot be issued again (%w): replace or remove it, and repeat this command", path, err)
		}
		if _, err := o.writeToken(path, holder, expires); err != nil {
			return count, err
		}
		count++
	}
	return count, nil
}
