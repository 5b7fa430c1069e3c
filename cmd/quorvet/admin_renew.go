package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/support/clock"
)

type renewCommand struct {
	Dir        string        `arg:"" default:"." env:"QUORVET_DIR" help:"The folder that init made. By default, the current one."`
	Collector  []string      `narrows:"" placeholder:"NAME" help:"Renew these collectors."`
	Aggregator []int         `narrows:"" placeholder:"INDEX" help:"Renew these aggregators."`
	All        bool          `help:"Renew every aggregator, and every collector that has a folder in DIR."`
	Finish     bool          `help:"End the older certificates of those nodes, or of all, once the new ones are copied."`
	ValidFor   time.Duration `placeholder:"DURATION" default:"1095d" help:"How long they last (default: ${default}). For Safari and iOS, give 790d or less."`
}

func (renewCommand) Help() string {
	return `Copy each node's new key.pem and cert.pem to its machine. A running node uses them for its
next connection, with no restart. The old certificate stays valid until you run this again with --finish.

Examples:

	quorvet admin renew fleet --aggregator 0,1 --collector edge-7
	quorvet admin renew fleet --aggregator 0,1 --collector edge-7 --finish`
}

func (c renewCommand) Run(ctx context.Context, logger *slog.Logger) error {
	if c.ValidFor < day {
		return errors.New("--valid-for must be at least 1d")
	}
	home, err := folder.LoadOperator(c.Dir)
	if err != nil {
		return err
	}
	home.Validity = c.ValidFor
	var members []folder.Member
	for _, index := range c.Aggregator {
		member, ok := home.Member(index)
		if !ok {
			return fmt.Errorf("there is no aggregator %d", index)
		}
		members = append(members, member)
	}
	for _, name := range c.Collector {
		if home.Joins(name) {
			return errRenewsItself(name)
		}
		if err := c.checkCollector(ctx, name, logger); err != nil {
			return err
		}
	}
	if c.All || c.Finish && len(members)+len(c.Collector) == 0 {
		c.All, members = true, home.Aggregators
		c.Collector, err = home.CollectorNames()
		c.Collector = slices.DeleteFunc(c.Collector, home.Joins)
	} else if len(members)+len(c.Collector) == 0 {
		err = errors.New("give --all, --aggregator or --collector")
	}
	if err != nil {
		return err
	}
	if c.Finish {
		return c.finish(ctx, home, members)
	}
	for _, member := range members {
		err = errors.Join(err, home.WriteAggregator(member))
	}
	redirected, collectorsErr := home.RenewCollectors(c.Collector)
	if redirected > 0 {
		fmt.Printf("The folders of %d collectors named no present aggregator. Copy their new cluster.json to their machines too.\n", redirected)
	}
	if err := errors.Join(err, collectorsErr); err != nil {
		return err
	}
	fmt.Printf("Renewed %d certificates, for %s. Copy key.pem and cert.pem to each node, and then run this again with --finish.\n",
		len(members)+len(c.Collector), formatDuration(c.ValidFor))
	return nil
}

func errRenewsItself(collector string) error {
	return fmt.Errorf("collector %q joins with a token, and renews its own certificate: to replace its key, run `quorvet admin join-token`", collector)
}

// checkCollector refuses a mistyped name, which would get a certificate that nobody asked for, while the real one ran out.
func (c renewCommand) checkCollector(ctx context.Context, name string, logger *slog.Logger) error {
	if _, err := placement.NewCollector(name, ""); err != nil {
		return err
	}
	dir := folder.CollectorDir(c.Dir, name)
	if _, err := os.Stat(dir); err == nil {
		return nil
	}
	cluster, err := clusterFlags{Dir: c.Dir}.connect(principal.Operator, logger)
	if err == nil { // The trial is refused in these words only for a name that the cluster has.
		_, err = cluster.Change(ctx, client.ChangeRequest{Enrol: []client.Enrolment{{Name: name}}, DryRun: true})
	}
	switch {
	case err == nil:
		return fmt.Errorf("there is no collector %q", name)
	case strings.Contains(err.Error(), "is already enrolled"):
		return nil
	}
	return fmt.Errorf("collector %q has no folder here, and the cluster did not confirm it; if the name is right, make the empty folder %s: %w", name, dir, err)
}

// finish ends the certificates from before those in the nodes' folders.
func (c renewCommand) finish(ctx context.Context, home *folder.Operator, members []folder.Member) error {
	cluster, err := clusterFlags{Dir: c.Dir}.connect(principal.Operator, nil) // It would log that ca.pem is out of date, which this mends.
	if err != nil {
		return err
	}
	var dirs []string
	for _, member := range members {
		dirs = append(dirs, folder.AggregatorDir(c.Dir, member.Index))
	}
	for _, name := range c.Collector {
		dirs = append(dirs, folder.CollectorDir(c.Dir, name))
	}
	certificates, renewed := make([]string, len(dirs)), identity.Distrust{}
	for i, dir := range dirs {
		path := filepath.Join(dir, identity.CertFile)
		text, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		cert, err := identity.ParseCertificate(text)
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		if certificates[i] = string(text); i < len(members) {
			renewed[members[i].Index] = identity.Issued(cert)
		}
	}
	if err := c.finishInTurn(ctx, cluster, certificates[:len(members)], certificates[len(members):], min(home.Schedule.Window, 10*time.Second)); err != nil {
		return err
	}
	fmt.Printf("Ended the older certificates of %d nodes. One that lacks its new key.pem and cert.pem is refused until it has them.\n", len(dirs))
	if len(renewed) == 0 {
		return nil
	}
	if err := home.List(renewed); err != nil {
		return err
	}
	fmt.Println("Give readers the new ca.pem, which lists the aggregators' old certificates as ended.")
	return nil
}

// batchPause spreads the new handshakes of 12,000 collectors over a minute.
const batchPause = 300 * time.Millisecond

// finishInTurn ends few links at a time. The aggregators come last, when the collectors' new links already have their new certificates.
func (c renewCommand) finishInTurn(ctx context.Context, cluster *client.Client, aggregators, collectors []string, window time.Duration) error {
	for _, certificate := range aggregators { // If one has not got its files, the collectors have hardly got theirs.
		if err := cluster.FinishRenewal(ctx, client.Renewal{Certificates: []string{certificate}, DryRun: true}); err != nil {
			return err
		}
	}
	if err := c.finishInBatches(ctx, cluster, collectors, client.MaxRenewals, batchPause); err != nil {
		return err
	}
	return c.finishInBatches(ctx, cluster, aggregators, 1, window)
}

func (c renewCommand) finishInBatches(ctx context.Context, cluster *client.Client, certificates []string, size int, pause time.Duration) error {
	for batch := range slices.Chunk(certificates, size) {
		// An aggregator drops the connections that it made with its old certificate, and one may carry the answer.
		for attempt := 1; ; attempt++ {
			if err := clock.Sleep(ctx, pause); err != nil {
				return err
			}
			err := cluster.FinishRenewal(ctx, client.Renewal{Certificates: batch, SkipJoined: c.All})
			if err == nil {
				break
			}
			if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.Code < http.StatusInternalServerError || attempt == 5 {
				return err
			}
		}
	}
	return nil
}
