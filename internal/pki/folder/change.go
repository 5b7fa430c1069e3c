package folder

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"syscall"
	"time"
	"unicode/utf8"

	"golang.org/x/sync/errgroup"

	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/pki/identity"
)

const tokensDir = "tokens"

// tokenName leaves out the length, since counting in the pattern takes 2.5 MB in every process.
var tokenName = regexp.MustCompile(`^[\pL\pN][\pL\pN._@-]*$`)

// TokenPath returns where the operator's folder keeps the token with a name.
func (o *Operator) TokenPath(name string) (string, error) {
	if !tokenName.MatchString(name) || utf8.RuneCountInString(name) > 64 {
		return "", fmt.Errorf("a token's name is up to 64 letters, digits and . _ @ -, not %q", name)
	}
	if role := principal.Role(name); role == principal.Reader || role == principal.Operator {
		return filepath.Join(o.Dir, TokenFile(role)), nil
	}
	return filepath.Join(o.Dir, tokensDir, name+".token"), nil
}

// IssueToken makes a token that never expires.
func (o *Operator) IssueToken(id principal.Identity) (string, error) {
	return o.IssueTokenUntil(id, time.Time{})
}

// IssueTokenUntil makes a token that ends at a time, unless that is zero, and keeps it so that its name is not
// given twice. Only a token that expires can be followed by another, of the same role.
func (o *Operator) IssueTokenUntil(id principal.Identity, expires time.Time) (string, error) {
	path, err := o.TokenPath(id.Name)
	if err != nil {
		return "", err
	}
	if _, err := os.Stat(path); err == nil {
		if holder, end, _ := o.readToken(path); holder != id || end.IsZero() {
			return "", fmt.Errorf("the name %q has been used: see %s", id.Name, path)
		}
	}
	return o.writeToken(path, id, expires)
}

func (o *Operator) writeToken(path string, id principal.Identity, expires time.Time) (string, error) {
	if !o.Tokens.Newest().Signs() {
		return "", fmt.Errorf("%s is an aggregator's, which cannot sign: put back your own copy, or run `quorvet admin rekey`", filepath.Join(o.Tokens.dir, tokenKeyFile))
	}
	token := o.Tokens.Newest().IssueUntil(id, expires)
	return token, replaceFile(filepath.Dir(path), file{filepath.Base(path), []byte(token + "\n"), secret})
}

// TokenHolder returns whom the token with a name was issued to.
func (o *Operator) TokenHolder(name string) (principal.Identity, error) {
	path, err := o.TokenPath(name)
	if err != nil {
		return principal.Identity{}, err
	}
	holder, _, err := o.readToken(path)
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("no token named %q was issued from %s", name, o.Dir)
	}
	return holder, err
}

func (o *Operator) readToken(path string) (holder principal.Identity, expires time.Time, err error) {
	token, err := ReadToken(path)
	if err == nil {
		holder, err = o.Tokens.Verify(token)
	}
	return holder, identity.Expiry(token), err
}

// CollectorNames lists the collectors that have folders.
func (o *Operator) CollectorNames() (names []string, err error) {
	entries, err := os.ReadDir(CollectorDir(o.Dir, ""))
	if errors.Is(err, fs.ErrNotExist) && !o.MakesCollectorKeys() {
		return nil, nil
	}
	for _, entry := range entries {
		if entry.IsDir() {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

// NextIndex returns an index that no aggregator has had, as far as this folder knows.
func (o *Operator) NextIndex() (next int) {
	for _, member := range o.Aggregators {
		next = max(next, member.Index+1)
	}
	for _, index := range identity.DistrustIn(o.authority.Cert).Removed() {
		next = max(next, index+1)
	}
	entries, _ := os.ReadDir(filepath.Dir(AggregatorDir(o.Dir, 0))) // They may all have been moved away.
	for _, entry := range entries {
		if index, err := strconv.Atoi(entry.Name()); err == nil {
			next = max(next, index+1)
		}
	}
	return next
}

// Distrust lists an aggregator as removed in ca.pem.
func (o *Operator) Distrust(index int) error { return o.List(identity.NewDistrust([]int{index}, nil)) }

// SignRemoval returns the root key's notice that an aggregator is removed, besides all that ca.pem lists.
func (o *Operator) SignRemoval(index int) (string, error) {
	return o.authority.SignNotice(identity.NewDistrust([]int{index}, identity.DistrustIn(o.authority.Cert)))
}

// List adds distrusted certificates to ca.pem: here, in the aggregators' folders that are here, and in every folder that is made or renewed from now on.
func (o *Operator) List(distrust identity.Distrust) error {
	return exclusively(o.Dir, func() error {
		ca, err := os.ReadFile(filepath.Join(o.Dir, identity.CAFile))
		if err != nil {
			return err
		}
		o.authority.Cert = distrust.AddTo(ca)
		listed := o.caFile()
		err = replaceFile(o.Dir, listed)
		for _, member := range o.Aggregators {
			dir := AggregatorDir(o.Dir, member.Index)
			if _, absent := os.Stat(dir); absent == nil {
				err = errors.Join(err, replaceFile(dir, listed))
			}
		}
		return err
	})
}

// RefreshAggregators is SetAggregators with what ask returns. Of two commands, the one that asks later also writes later.
func (o *Operator) RefreshAggregators(ask func() ([]Member, error)) error {
	return exclusively(o.Dir, func() error {
		members, err := ask()
		if err != nil {
			return err
		}
		return o.SetAggregators(members)
	})
}

// exclusively holds off other commands' work on a folder, on any file system that has locks.
func exclusively(path string, work func() error) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	defer dir.Close()
	_ = syscall.Flock(int(dir.Fd()), syscall.LOCK_EX) // Without it, only two writes in the same moment can clash.
	return work()
}

// SetAggregators records a running cluster's members, here and in those of
// their folders that are here. None of these may found a cluster any more.
func (o *Operator) SetAggregators(members []Member) error {
	o.Aggregators = members
	err := o.replaceCluster(o.Dir)
	for _, member := range members {
		dir := AggregatorDir(o.Dir, member.Index)
		if _, absent := os.Stat(dir); absent == nil {
			err = errors.Join(err, os.RemoveAll(filepath.Join(dir, createTokenFile)), o.replaceCluster(dir))
		}
	}
	return err
}

func (o *Operator) replaceCluster(dir string) error {
	return replaceFile(dir, file{clusterFile, o.encode(), public})
}

// StrandedCollectors returns the collectors whose folders here name none of the given aggregators.
func (o *Operator) StrandedCollectors(members []Member) []string {
	names, _ := o.CollectorNames() // They may all have been moved away.
	return slices.DeleteFunc(names, func(name string) bool {
		own, sound := o.collectorsCluster(name)
		return !sound || own.namesAny(members)
	})
}

// RenewCollectors is WriteCollectors that leaves no folder stranded. It returns how many got a new cluster.json.
func (o *Operator) RenewCollectors(names []string) (int, error) {
	lost := slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		own, sound := o.collectorsCluster(name)
		return sound && own.namesAny(o.Aggregators)
	})
	if err := o.WriteCollectors(names); err != nil {
		return 0, err
	}
	return len(lost), o.Redirect(lost, o.Aggregators)
}

func (c Cluster) namesAny(members []Member) bool {
	return slices.ContainsFunc(members, func(m Member) bool { return slices.Contains(c.Addresses(), m.Address) })
}

// Redirect writes the given aggregators into collectors' folders.
func (o *Operator) Redirect(names []string, members []Member) error {
	listed := file{clusterFile, Cluster{ID: o.ID, Schedule: o.Schedule, Aggregators: members}.encode(), public}
	var group errgroup.Group
	group.SetLimit(64) // Each waits for the disk.
	for _, name := range names {
		group.Go(func() error { return replaceFile(CollectorDir(o.Dir, name), listed) })
	}
	return group.Wait()
}
