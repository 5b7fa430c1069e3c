package raftlog

import (
	"bytes"
	"encoding/json"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/raftlog/core"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

func voters(ids ...uint64) (members []Member) {
	for _, id := range ids {
		members = append(members, Member{ID: id, Voter: true})
	}
	return members
}

func TestARestoreLeavesNoMajorityOfTheLastClusterOutside(t *testing.T) {
	for name, c := range map[string]struct {
		backup, remembered, listed, want []Member
		removed                          []uint64
	}{
		"nothing changed":          {backup: voters(1, 2, 3), want: voters(1, 2, 3)},
		"it grew a little":         {backup: voters(1, 2, 3), remembered: voters(1, 2, 3, 4, 5), want: voters(1, 2, 3)},
		"it grew a lot":            {backup: voters(1), remembered: voters(1, 2, 3), want: voters(1, 2, 3)},
		"it shrank":                {backup: voters(1, 2, 3), remembered: voters(1), removed: []uint64{2, 3}, want: voters(1)},
		"one was replaced":         {backup: voters(1, 2, 3), remembered: voters(1, 3, 4), removed: []uint64{2}, want: voters(1, 3)},
		"two were replaced":        {backup: voters(1, 2, 3), remembered: voters(1, 4, 5), removed: []uint64{2, 3}, want: voters(1, 4, 5)},
		"only cluster.json knows":  {backup: voters(1, 2, 3), listed: voters(1, 4, 5), want: voters(1, 4, 5)},
		"nothing names successors": {backup: voters(1, 2, 3), listed: voters(1, 2, 3), removed: []uint64{2, 3}},
	} {
		var record membersRecord
		if c.remembered != nil {
			record.Membership = core.Membership{Index: 9, Members: c.remembered}
		}
		options := RestoreOptions{Listed: c.listed, Removed: func(id uint64) bool { return slices.Contains(c.removed, id) }}
		got, err := restoredMembers(core.Head{Membership: core.Membership{Index: 1, Members: c.backup}}, record, options)
		if !slices.Equal(got, c.want) || (err != nil) != (c.want == nil) {
			t.Errorf("%s: got %v, %v", name, got, err)
		}
	}
}

func TestARefusedRestoreLeavesOldDataToTheBuildThatWroteIt(t *testing.T) {
	c := startCluster(t, 1, 0)
	backup, n := c.backup(), c.nodes[1]
	n.stop()
	f := &folder{fs: n.disk, dir: n.dir}
	check(t, f.writeLabel(label{1, testCluster}))
	if n.restore(backup) == nil {
		t.Fatal("it restored over data")
	}
	file, err := f.fs.Open(f.path(labelName))
	check(t, err)
	defer file.Close()
	var found label
	if check(t, json.NewDecoder(file).Decode(&found)); found.Version != 1 {
		t.Errorf("the folder is marked as format %d", found.Version)
	}
}

// A wrong clock can make the earlier restore look like the later.
func TestARestoreOfANewerBackupIsNotGivenUpForAnOlder(t *testing.T) {
	lengthy.Test(t)
	c := startCluster(t, 3, 0)
	older := c.backup()
	c.proposeMany(20)
	c.agree()
	newer := c.backup()
	for _, n := range c.nodes {
		n.stop()
		n.wipe()
	}
	kept := c.nodes[1]
	check(t, kept.restore(newer))
	restored := time.Now()
	c.eventually("the clock has moved on", func() bool { return time.Since(restored) > time.Millisecond })
	check(t, c.nodes[2].restore(older))
	c.startAll()
	c.eventually("the conflict shows", func() bool {
		if kept.raftLog.Load().Rebuilds() > 0 {
			t.Fatal("the newer backup was given up")
		}
		return kept.status().Phase == PhaseSuperseded
	})
	for _, id := range []uint64{2, 3} {
		c.nodes[id].stop()
		c.nodes[id].wipe()
	}
	c.startAll()
	c.agree()
}

// A cluster of three has grown to five since the backup, and only its first two machines are left.
func TestARestoreWithoutMostOfTheLastVotersTakesTheOperatorsOwnList(t *testing.T) {
	lengthy.Test(t)
	c := startSmall(t, 3, true)
	backup := c.backup()
	c.grow(5)
	c.cutPower(c.running()...)
	first, second := c.nodes[1], c.nodes[2]
	restore := func(members []Member) {
		first.wipe()
		second.wipe()
		check(t, Restore(first.dir, bytes.NewReader(backup), RestoreOptions{Cluster: testCluster, Members: members, MembersPath: first.membersPath, FS: first.disk}))
		first.start()
		second.start()
	}
	restore(nil)
	c.eventually("vouch is refused", func() bool {
		err := first.raftLog.Load().Vouch()
		if err == nil {
			t.Fatal("two voters of five were vouched for")
		}
		return errors.Is(err, core.ErrOutnumbered)
	})
	c.cutPower(first, second)
	restore(c.members[:2])
	c.eventually("they serve", func() bool { return first.status().Serving && second.status().Serving })
}

func TestARestoreKeepsTheAddressesThatTheClusterMovedTo(t *testing.T) {
	at := func(host string) []Member {
		return []Member{{ID: 1, Address: host + ":1", Voter: true}, {ID: 2, Address: host + ":2", Voter: true}}
	}
	record := membersRecord{Remembered: core.Remembered{Lineage: 7, Membership: core.Membership{Index: 1, Members: at("new")}}}
	for listed, record := range map[string]membersRecord{"old": record, "new": {}} { // The second folder was installed afresh.
		got, err := restoredMembers(core.Head{Membership: core.Membership{Index: 1, Members: at("old")}}, record, RestoreOptions{Listed: at(listed)})
		if err != nil || !slices.Equal(got, at("new")) {
			t.Errorf("with the %s addresses listed, got %v, %v", listed, got, err)
		}
	}
}
