package folder

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/quorvet/quorvet/internal/pki/identity"
)

const (
	// serialFile, in private/, has the serial of the last join token.
	serialFile = "join.serial"
	// keylessFile, in private/, says that all collectors join, so that the operator's folder makes no keys for them.
	keylessFile = "no-collector-keys"
	// joiningFile, in a collector's folder, has the token of a join that is under way, and then the key that was made for it.
	joiningFile = "joining.pem"
)

// JoinTokens makes a token for each collector. Each is later than every one before it, whatever the clock says.
func (o *Operator) JoinTokens(validFor time.Duration, collectors ...string) (tokens []string, err error) {
	var serial int64
	err = exclusively(o.Dir, func() error {
		text, _ := os.ReadFile(filepath.Join(o.Tokens.dir, serialFile)) // Without it, the clock decides.
		last, _ := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64)
		serial = max(last+1, time.Now().UnixMicro())
		return replaceFile(o.Tokens.dir, file{serialFile, fmt.Appendln(nil, serial), secret})
	})
	tokens = make([]string, len(collectors))
	for i := 0; i < len(tokens) && err == nil; i++ {
		tokens[i], err = o.authority.JoinToken(collectors[i], serial, time.Now().Add(validFor), o.ReplicaAddresses(), identity.Timing{Window: o.Schedule.Window, Lag: o.Schedule.Lag})
	}
	return tokens, err
}

// MakesCollectorKeys is false if Init was given NoCollectorKeys.
func (o *Operator) MakesCollectorKeys() bool {
	_, err := os.Stat(filepath.Join(o.Tokens.dir, keylessFile))
	return err != nil
}

// UsesJoinTokens reports whether any collector may have joined, as far as this folder shows.
func (o *Operator) UsesJoinTokens() bool {
	_, err := os.Stat(filepath.Join(o.Tokens.dir, serialFile))
	return err == nil || !o.MakesCollectorKeys()
}

// Joins reports whether a collector makes its own key, as far as this folder shows.
func (o *Operator) Joins(collector string) bool {
	held, err := identity.Load(CollectorDir(o.Dir, collector))
	return !o.MakesCollectorKeys() || err == nil && held.Joined()
}

// Joining is a join that is under way. Its key is on the disk before any aggregator hears of
// it, so after a crash or a lost answer the collector asks again for the same key.
type Joining struct {
	Token     *identity.JoinToken
	Applicant *identity.Applicant
	dir       string
	key       []byte
}

// BeginJoin begins or resumes a join with a token, or with none resumes any. It returns nil if there is nothing to do.
func BeginJoin(dir, token string) (joining *Joining, err error) {
	if token = strings.TrimSpace(token); token == "" {
		if token, _, err = readJoining(dir); token == "" {
			return nil, err
		}
	}
	parsed, err := identity.ParseJoinToken(token)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	err = exclusively(dir, func() error {
		j := &Joining{Token: parsed, dir: dir}
		needed, err := j.needed()
		if err != nil {
			return err
		}
		earlier, key, err := readJoining(dir)
		switch {
		case err != nil || !needed && earlier != parsed.String():
			return err
		case !needed: // Only its last step was left.
			return j.Abandon()
		case earlier != parsed.String():
			if key, err = parsed.NewKey(); err != nil {
				return err
			}
			if err := replaceFiles(dir, file{joiningFile, fmt.Appendf(nil, "%s\n%s", parsed, key), secret}); err != nil {
				return err
			}
		}
		if j.Applicant, err = parsed.Applicant(key); err != nil {
			return fmt.Errorf("%s: %w", filepath.Join(dir, joiningFile), err)
		}
		joining, j.key = j, key
		return nil
	})
	return joining, err
}

func readJoining(dir string) (token string, key []byte, _ error) {
	text, err := os.ReadFile(filepath.Join(dir, joiningFile))
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	first, key, _ := bytes.Cut(text, []byte("\n"))
	return string(first), key, err
}

// needed says no if the folder has joined with this token or a later one. It refuses to overwrite anybody else's files.
func (j *Joining) needed() (bool, error) {
	if _, err := os.Stat(filepath.Join(j.dir, privateDir)); err == nil {
		return false, fmt.Errorf("%s is the whole cluster's folder: a collector needs one of its own", j.dir)
	}
	held, err := identity.Load(j.dir)
	switch {
	case errors.Is(err, fs.ErrPermission):
		return false, err
	case err != nil: // There is nothing of use to overwrite.
		return true, nil //nolint:nilerr
	case !j.Token.IsFor(held):
		return false, fmt.Errorf("%s is the folder of %v, and the token is for another collector or cluster: give it an empty folder", j.dir, held.Identity())
	}
	return identity.PinOf(held.Leaf()).Serial < j.Token.Serial, nil
}

// Finish makes the folder whole. The certificate comes last, so a folder that has it needs no token.
func (j *Joining) Finish(cert []byte, cluster Cluster) error {
	if timing := j.Token.Timing(); timing.Window != 0 {
		cluster.Schedule.Window, cluster.Schedule.Lag = timing.Window, timing.Lag
	}
	return exclusively(j.dir, func() error {
		if err := saveCertificate(j.dir, cert, cluster, file{identity.CAFile, j.ca(), public}, file{identity.KeyFile, j.key, secret}); err != nil {
			return err
		}
		return j.Abandon()
	})
}

// ca keeps what the folder's ca.pem distrusts, which may be newer than the token.
func (j *Joining) ca() []byte {
	held, _ := os.ReadFile(filepath.Join(j.dir, identity.CAFile)) // A new folder has none.
	return identity.DistrustIn(held).AddTo(j.Token.CA)
}

// Abandon forgets the token, and leaves the rest of the folder as it is.
func (j *Joining) Abandon() error { return os.RemoveAll(filepath.Join(j.dir, joiningFile)) }

// SaveRenewal gives a folder that has joined its next certificate, and the cluster's present aggregators.
func SaveRenewal(dir string, cert []byte, cluster Cluster) error {
	return exclusively(dir, func() error {
		key, err := os.ReadFile(filepath.Join(dir, identity.KeyFile))
		if err == nil { // Another process may have joined again meanwhile.
			_, err = tls.X509KeyPair(cert, key)
		}
		if err != nil {
			return err
		}
		own, err := LoadCluster(dir)
		if err != nil {
			return err
		}
		own.Aggregators, own.First = cluster.Aggregators, cluster.First
		return saveCertificate(dir, cert, own)
	})
}

func saveCertificate(dir string, cert []byte, cluster Cluster, before ...file) error {
	if err := cluster.Check(); err != nil {
		return fmt.Errorf("the aggregator's answer: %w", err)
	}
	return replaceFiles(dir, append(before, file{clusterFile, cluster.encode(), public}, file{identity.CertFile, cert, public})...)
}
