package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/support/clock"
	"github.com/quorvet/quorvet/internal/support/durable"
)

// membership changes the aggregators, and keeps the operator's folder in step.
type membership struct {
	home    *folder.Operator
	cluster *client.Client
	// leftOut are those that the folder lists and the cluster lacks, as after a restore or an interrupted removal.
	leftOut []folder.Member
	// removed has the indexes of those that have left for good.
	removed []int
	// answered is the address that last gave the members.
	answered []string
}

// withMembership runs a change on the cluster's present members, then says who they are.
func withMembership(ctx context.Context, flags clusterFlags, change func(*membership) error) error {
	home, cluster, err := flags.connectAtHome(nil) // It would log that ca.pem is out of date, which this mends.
	if err != nil {
		return err
	}
	r := &membership{home: home, cluster: cluster}
	status, err := r.leaderStatus(ctx)
	if err != nil {
		return err
	}
	for _, index := range status.Removed { // An older build, another folder or a call of the API may have removed it.
		if err := home.Distrust(index); err != nil {
			return err
		}
	}
	r.leftOut = slices.DeleteFunc(home.Aggregators, func(m folder.Member) bool { _, member := status.Aggregator(m.Index); return member })
	home.Aggregators, r.removed = membersOf(status), status.Removed
	if err := change(r); err != nil {
		return err
	}
	fmt.Println(describeLayout(home.Aggregators))
	warnOfWeakness(home.Aggregators)
	return nil
}

func membersOf(status client.Status) (members []folder.Member) {
	for _, a := range status.Aggregators {
		members = append(members, folder.Member{Index: a.Index, Address: a.Address, Voter: a.Voter, Merger: a.Merger, Site: a.Site})
	}
	return members
}

// leaderStatus avoids the view of an aggregator that was removed, is cut off or is behind.
func (r *membership) leaderStatus(ctx context.Context) (client.Status, error) {
	failure := errors.New("no aggregator knows of a leader")
	addresses := slices.Concat(r.answered, r.cluster.Addresses(), r.home.ReplicaAddresses())
	for i, address := range addresses {
		if slices.Index(addresses, address) < i {
			continue
		}
		var status client.Status
		_, err := r.cluster.Pin(address).Retention(ctx) // Unlike the status, this is answered only once it has caught up.
		if err == nil {
			status, err = r.cluster.Pin(address).Status(ctx)
		}
		if self, _ := status.Aggregator(status.Self); err == nil && self.Serving && status.Leader != client.NoLeader {
			r.answered = []string{address}
			return status, nil
		}
		failure = errors.Join(failure, err)
	}
	return client.Status{}, failure
}

func (r *membership) member(index int) (folder.Member, error) {
	member, ok := r.home.Member(index)
	if !ok {
		return member, fmt.Errorf("there is no aggregator %d", index)
	}
	return member, nil
}

func (r *membership) memberAt(address string) (folder.Member, bool) {
	at := slices.IndexFunc(r.home.Aggregators, func(m folder.Member) bool { return m.Address == address })
	if at < 0 {
		return folder.Member{}, false
	}
	return r.home.Aggregators[at], true
}

// leaver also finds one that only the folder still lists, so that an interrupted removal can be repeated.
func (r *membership) leaver(index int) (folder.Member, error) {
	member, err := r.member(index)
	if at := slices.IndexFunc(r.leftOut, func(m folder.Member) bool { return m.Index == index }); err != nil && at >= 0 {
		return r.leftOut[at], nil
	}
	return member, err
}

// add may be repeated for an address that it has already added.
func (r *membership) add(ctx context.Context, address, site string, merger bool) (folder.Member, error) {
	members := r.home.Aggregators
	at := slices.IndexFunc(members, func(m folder.Member) bool { return m.Address == address })
	if at < 0 {
		if site == "" && len(members.Sites()) > 0 {
			return folder.Member{}, fmt.Errorf("the aggregators have sites: add this one as %s@SITE", address)
		}
		index := r.home.NextIndex()
		for _, m := range r.leftOut {
			index = max(index, m.Index+1)
		}
		at, members = len(members), append(members, folder.Member{Index: index, Address: address, Merger: merger})
	}
	ask := func() error {
		return r.cluster.ChangeMembers(ctx, client.Membership{Action: "add", Index: members[at].Index, Address: address, Site: site, Merger: merger})
	}
	err := ask()
	// Only the cluster remembers an aggregator whose folder was wiped after its removal.
	for ; errors.Is(err, client.ErrConflict) && strings.Contains(err.Error(), "index cannot be used again"); err = ask() {
		members[at].Index++
	}
	member := members[at]
	if err != nil {
		return member, err
	}
	if err := r.record(ctx, members); err != nil {
		return member, err
	}
	if err := r.home.WriteAggregator(member); err != nil {
		return member, err
	}
	fmt.Printf("Added aggregator %d. Start it at %s: quorvet aggregator %s\n", member.Index, address, folder.AggregatorDir(r.home.Dir, member.Index))
	return member, nil
}

// await returns once an aggregator has caught up.
func (r *membership) await(ctx context.Context, member folder.Member) error {
	fmt.Fprintf(os.Stderr, "Waiting for aggregator %d to start and catch up.\n", member.Index)
	for {
		status, _ := r.leaderStatus(ctx) // An outage is waited out as well.
		if row, _ := status.Aggregator(member.Index); row.Serving {
			return nil
		}
		if clock.Sleep(ctx, 500*time.Millisecond) != nil {
			return errors.New("stopped waiting; run the same command to go on")
		}
	}
}

func (r *membership) promote(ctx context.Context, member folder.Member) error {
	if err := r.cluster.ChangeMembers(ctx, client.Membership{Action: "promote", Index: member.Index}); err != nil {
		return err
	}
	return r.record(ctx, r.home.Aggregators)
}

func (r *membership) remove(ctx context.Context, member folder.Member) error {
	rest := slices.DeleteFunc(slices.Clone(r.home.Aggregators), func(m folder.Member) bool { return m.Index == member.Index })
	if len(rest.Replicas()) == 0 {
		return errors.New("the last aggregator cannot be removed")
	}
	if !slices.Contains(r.leftOut, member) {
		r.leftOut = append(r.leftOut, member)
	}
	stranded := r.home.StrandedCollectors(rest)
	// Collectors that joined have no folder here. But whoever was told of this replica was told of every older one too.
	oldest := !member.Merger && !slices.ContainsFunc(rest.Replicas(), func(m folder.Member) bool { return m.Index < member.Index })
	if err := r.awaitOtherLinks(ctx, member, len(stranded) > 0 || oldest && r.home.UsesJoinTokens()); err != nil {
		return err
	}
	if err := r.home.Redirect(stranded, rest); err != nil {
		return err
	}
	if len(stranded) > 0 {
		fmt.Printf("The folders of %d collectors named no aggregator that stays. Copy their new cluster.json to their machines: one that is off, or loses its data, finds no aggregator without it.\n", len(stranded))
	}
	if oldest {
		fmt.Println("Aggregator", member.Index, "is the oldest. A collector that joined with a token, and has been off since before the others were added, needs this folder's new cluster.json. Join tokens of that age must be made again.")
	}
	return r.record(ctx, rest)
}

// awaitOtherLinks gives collectors time to hear of the others, if some may be linked only to the one that leaves. Afterwards nobody could tell them.
// If it is the last that their folders name, the others' links prove nothing, since a collector that has heard counts on each.
func (r *membership) awaitOtherLinks(ctx context.Context, leaver folder.Member, last bool) error {
	for began := time.Now(); time.Since(began) < 2*wire.PingInterval; {
		status, _ := r.leaderStatus(ctx) // The removal reports an outage.
		surplus := 0
		for _, a := range status.Aggregators {
			if a.Index == leaver.Index {
				surplus += a.Links
			} else if !last {
				surplus -= a.Links
			}
		}
		if surplus <= 0 {
			break
		}
		if err := clock.Sleep(ctx, 250*time.Millisecond); err != nil {
			return err
		}
	}
	return nil
}

// record writes the cluster's members into the folder. It first asks some that stay to remove all that the
// folder would forget, so that no certificate stays valid unlisted.
func (r *membership) record(ctx context.Context, members []folder.Member) error {
	for ; len(r.leftOut) > 0; r.leftOut = r.leftOut[1:] {
		var err error
		index := r.leftOut[0].Index
		step := client.Membership{Action: "remove", Index: index}
		if folder.Layout(members).Voters() < 2 { // The others may be down, and nobody would take one aggregator's word.
			if step.Notice, err = r.home.SignRemoval(index); err != nil {
				return err
			}
		}
		for _, other := range folder.Layout(members).Replicas() { // The one that leaves could not say how its own removal ended.
			if err = r.cluster.Pin(other.Address).ChangeMembers(ctx, step); !errors.Is(err, client.ErrUnavailable) {
				break
			}
		}
		if err == nil {
			err = r.home.Distrust(index)
		}
		if err != nil {
			return err
		}
		fmt.Printf("Removed aggregator %d. Stop it and wipe its folder, which holds the cluster's secrets. Give readers the new ca.pem and cluster.json.\n", index)
	}
	return r.home.RefreshAggregators(func() ([]folder.Member, error) { return r.present(ctx) })
}

// electionWait allows for the election that a change of members may cause.
const electionWait = 15 * time.Second

// present asks for the members again, since another command may have changed them while this one waited.
func (r *membership) present(ctx context.Context) ([]folder.Member, error) {
	for began := time.Now(); ; {
		status, err := r.leaderStatus(ctx)
		if err == nil {
			return membersOf(status), nil
		}
		if time.Since(began) > electionWait || clock.Sleep(ctx, 100*time.Millisecond) != nil {
			return nil, fmt.Errorf("the change was made, but the folder does not show it; run the same command again: %w", err)
		}
	}
}

type addAggregatorCommand struct {
	Address string       `arg:"" help:"Where the others will dial it, as HOST:PORT or HOST:PORT@SITE."`
	Cluster clusterFlags `embed:""`
}

func (addAggregatorCommand) Help() string {
	return `It copies the log, so that you can promote it to a voter. To take more collectors, use add-merger.

Example:

	quorvet admin add-aggregator agg5.example.net:7400 fleet`
}

func (c addAggregatorCommand) Run(ctx context.Context) error { return c.add(ctx, false) }

func (c addAggregatorCommand) add(ctx context.Context, merger bool) error {
	address, site, err := folder.SplitSite(c.Address)
	if err != nil {
		return err
	}
	return withMembership(ctx, c.Cluster, func(r *membership) error {
		_, err := r.add(ctx, address, site, merger)
		return err
	})
}

type addMergerCommand addAggregatorCommand

func (addMergerCommand) Help() string {
	return `It takes a share of the collectors, and stores nothing. To remove it, use remove-aggregator.

Example:

	quorvet admin add-merger merge7.example.net:7400@leeds fleet`
}

func (c addMergerCommand) Run(ctx context.Context) error {
	return addAggregatorCommand(c).add(ctx, true)
}

type setSiteCommand struct {
	Index   int          `arg:"" help:"The aggregator."`
	Site    string       `arg:"" help:"Its data centre, or whatever else can fail as one. An empty name takes its site away."`
	Cluster clusterFlags `embed:""`
}

func (setSiteCommand) Help() string {
	return `Collectors then send the two copies of each report to different sites. Nothing restarts.

Example:

	quorvet admin set-site 0 leeds fleet`
}

func (c setSiteCommand) Run(ctx context.Context) error {
	return withMembership(ctx, c.Cluster, func(r *membership) error {
		if err := r.cluster.ChangeMembers(ctx, client.Membership{Action: "set-site", Index: c.Index, Site: strings.TrimSpace(c.Site)}); err != nil {
			return err
		}
		return r.record(ctx, r.home.Aggregators)
	})
}

type promoteCommand struct {
	Index   int          `arg:"" help:"The aggregator."`
	Cluster clusterFlags `embed:""`
}

func (promoteCommand) Help() string {
	return `Example:

	quorvet admin promote 5 fleet`
}

func (c promoteCommand) Run(ctx context.Context) error {
	return withMembership(ctx, c.Cluster, func(r *membership) error {
		member, err := r.member(c.Index)
		if err == nil {
			err = r.await(ctx, member)
		}
		if err != nil {
			return err
		}
		return r.promote(ctx, member)
	})
}

type removeAggregatorCommand struct {
	Index   int          `arg:"" help:"The aggregator. It may be running, dead or already removed."`
	Cluster clusterFlags `embed:""`
}

func (removeAggregatorCommand) Help() string {
	return `Example:

	quorvet admin remove-aggregator 0 fleet`
}

func (c removeAggregatorCommand) Run(ctx context.Context) error {
	return withMembership(ctx, c.Cluster, func(r *membership) error {
		member, err := r.leaver(c.Index)
		if err != nil && (c.Index < 0 || c.Index >= r.home.NextIndex()) {
			return err
		}
		member.Index = c.Index // One that is listed nowhere any more may still have a certificate.
		return r.remove(ctx, member)
	})
}

type replaceAggregatorCommand struct {
	Index   int          `arg:"" help:"The aggregator that leaves. It may be running or dead."`
	Address string       `arg:"" help:"Where the new one will be dialled, as HOST:PORT or HOST:PORT@SITE."`
	Cluster clusterFlags `embed:""`
}

func (replaceAggregatorCommand) Help() string {
	return `It makes the new folder, waits for you to start it, gives it the old one's vote, and removes
the old one. For a new disk at the same address, just start the old folder with empty data.

Example:

	quorvet admin replace-aggregator 2 agg5.example.net:7400 fleet`
}

func (c replaceAggregatorCommand) Run(ctx context.Context) error {
	address, site, err := folder.SplitSite(c.Address)
	if err != nil {
		return err
	}
	return withMembership(ctx, c.Cluster, func(r *membership) error {
		old, err := r.leaver(c.Index)
		if _, added := r.memberAt(address); err != nil && added && slices.Contains(r.removed, c.Index) {
			fmt.Printf("Aggregator %d has already left.\n", c.Index)
			return r.record(ctx, r.home.Aggregators)
		} else if err != nil {
			return err
		}
		if old.Address == address {
			return errors.New("that is its present address: start its folder there with empty data, and it catches up by itself")
		}
		note := filepath.Join(r.home.Dir, fmt.Sprint("replacing-", old.Index))
		if err := r.beginReplacing(old, address, note); err != nil {
			return err
		}
		member, err := r.add(ctx, address, site, old.Merger)
		if err == nil {
			err = r.await(ctx, member)
		}
		if err == nil && old.Voter {
			err = r.promote(ctx, member)
		}
		if err == nil {
			err = r.remove(ctx, old)
		}
		if err != nil {
			return err
		}
		return os.RemoveAll(note)
	})
}

// beginReplacing refuses a successor that already does the old one's work, since the cluster would only shrink.
// The one that an interrupted attempt has added looks the same, so its address is noted in a file first.
func (r *membership) beginReplacing(old folder.Member, address, note string) error {
	if noted, err := os.ReadFile(note); err == nil && string(noted) == address || slices.Contains(r.leftOut, old) {
		return nil
	}
	if other, taken := r.memberAt(address); taken && (other.Voter || !old.Voter) {
		return fmt.Errorf("aggregator %d is already at %s, so the cluster would shrink: give a new address, or use remove-aggregator", other.Index, address)
	}
	return durable.Replace(note, 0o600, durable.Bytes([]byte(address)))
}
