package folder

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/quorvet/quorvet/internal/pki/identity"
)

// A key file has a row for each key: keyPrefix, which gives the format's
// version, and the key in hex. The first key signs. During a change of keys, a
// second row holds the one before.
const keyPrefix = "qvkey1:"

func keyFile(keys []identity.TokenKey) file {
	var text []byte
	for _, key := range keys {
		text = fmt.Appendf(text, "%s%x\n", keyPrefix, key[:])
	}
	return file{tokenKeyFile, text, secret}
}

func loadTokenKeys(dir string) (keys []identity.TokenKey, err error) {
	path := filepath.Join(dir, tokenKeyFile)
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	for row := range strings.SplitSeq(strings.TrimSpace(string(data)), "\n") {
		text, known := strings.CutPrefix(strings.TrimSpace(row), keyPrefix)
		key, err := hex.DecodeString(text)
		if !known || err != nil || len(key) != len(identity.TokenKey{}) {
			return nil, fmt.Errorf("%s is damaged, or in a format that this build does not know", path)
		}
		keys = append(keys, identity.TokenKey(key))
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
}

func loadKeyring(dir string) (*Keyring, error) {
	keys, err := loadTokenKeys(dir)
	return &Keyring{dir: dir, keys: keys}, err
}

// current returns the newest usable keys. A file that is half copied leaves the old ones in use.
func (k *Keyring) current() []identity.TokenKey {
	info, err := os.Stat(filepath.Join(k.dir, tokenKeyFile))
	k.mu.Lock()
	defer k.mu.Unlock()
	if err != nil || (os.SameFile(info, k.loadedAs) && info.ModTime().Equal(k.loadedAs.ModTime()) && info.Size() == k.loadedAs.Size()) {
		return k.keys
	}
	if keys, err := loadTokenKeys(k.dir); err == nil {
		k.keys, k.loadedAs = keys, info
	}
	return k.keys
}

// Newest returns the key that signs new tokens.
func (k *Keyring) Newest() identity.TokenKey { return k.current()[0] }

// Issue returns a token under the newest key.
func (k *Keyring) Issue(id identity.Identity) string { return k.Newest().Issue(id) }

// Verify returns whom a token was issued to, under any of the keys.
func (k *Keyring) Verify(token string) (who identity.Identity, err error) {
	for _, key := range k.current() {
		if who, err = key.Verify(token); err == nil {
			break
		}
	}
	return who, err
}

// Rekey makes a new token key, and issues every token in the folder again
// under it. The old key stays valid until DropOldKey. If a change is already
// under way, its files are written again. It returns the number of tokens.
func (o *Operator) Rekey() (int, error) {
	keys := o.Tokens.current()
	if len(keys) == 1 {
		keys = []identity.TokenKey{identity.NewTokenKey(), keys[0]}
	}
	if err := o.writeKeys(keys); err != nil {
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

// writeKeys writes the key file here, and in those of the members' folders that are here.
func (o *Operator) writeKeys(keys []identity.TokenKey) error {
	err := replaceFile(o.Tokens.dir, keyFile(keys))
	for _, member := range o.Aggregators {
		dir := AggregatorDir(o.Dir, member.Index)
		if _, absent := os.Stat(dir); absent == nil && err == nil {
			err = replaceFile(dir, keyFile(keys))
		}
	}
	return err
}

func (o *Operator) reissue() (count int, err error) {
	names := []string{string(identity.Reader), string(identity.Operator)}
	entries, err := os.ReadDir(filepath.Join(o.Dir, tokensDir))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	for _, entry := range entries {
		if name, isToken := strings.CutSuffix(entry.Name(), ".token"); isToken {
			names = append(names, name)
		}
	}
	for _, name := range names {
		holder, err := o.TokenHolder(name)
		if errors.Is(err, errNoToken) {
			continue
		} else if err != nil {
			return count, fmt.Errorf("the token named %s: %w", name, err)
		}
		if _, err := o.writeToken(holder); err != nil {
			return count, err
		}
		count++
	}
	return count, nil
}
