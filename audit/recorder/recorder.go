// Package recorder is a cluster's clients: collectors, honest and lying,
// readers and operators. It writes down all that they send and read. It injects no faults,
// judges nothing, and needs only the aggregators' addresses and credentials.
package recorder

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/quorvet/quorvet/audit/record"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/sim/pace"
)

// Config is also the flags of `audit record`.
type Config struct {
	Dir          string        `arg:"" type:"existingdir" help:"The folder that init made. The aggregators' folders are not needed."`
	Out          string        `required:"" placeholder:"DIR" help:"Where to write the record."`
	Aggregators  []string      `placeholder:"HOST:PORT" help:"Every aggregator but the mergers, in the order of their indexes. The default is init's."`
	Mergers      []string      `placeholder:"HOST:PORT" help:"Every merger, in the order of their indexes, which must follow the others'."`
	Duration     time.Duration `help:"How long to report. The default is until SIGINT or SIGTERM."`
	Seed         uint64        `default:"1" help:"Fixes the truth and the lies. Give every recorder of a run the same."`
	Liars        float64       `default:"0.1" help:"The share of each committee that lies. Every fourth has the largest minority."`
	Parts        int           `default:"1" help:"Deal the collectors into this many parts."`
	Part         []int         `placeholder:"I" help:"The parts to host, counted from 0. The default is all. The recorder with part 0 also reads."`
	Source       netip.Addr    `placeholder:"IP" help:"Dial from this address for the first collector, from the next for the second, and so on."`
	JSON         bool          `help:"Have every other collector report in JSON, as a program of one's own would."`
	Revise       bool          `help:"Report a window again if its epoch proves to be over, as Quorvet's collector does."`
	KeepUp       bool          `help:"Add a reader that skips any backlog, to see whether the windows behind it are on time."`
	Operate      bool          `help:"The recorder that reads also acknowledges, writes notes, silences and revokes tokens. It needs private/."`
	Churn        bool          `help:"The recorder that reads also quarantines, revokes, replaces, enrols and removes collectors. It needs private/."`
	Adjust       bool          `help:"The recorder that reads also sets the retention and one liar's quarantine, over and over. It needs private/."`
	Households   bool          `help:"With --carrier, also have lines lose power for minutes, and collectors call them off."`
	Ports        bool          `help:"Also have collectors report on whole ports, some of which are degraded or dead."`
	Carrier      bool          `help:"Play an ordinary carrier, with lines that are always faulty or off, and faults that last. No change is then forced."`
	Probed       bool          `help:"The parts that this recorder does not host are real collectors, which probe their lines. Note which lines Alertmanager is told of."`
	Alertmanager string        `placeholder:"HOST:PORT" help:"Also record what this Alertmanager shows. It must speak plain HTTP."`
	Move         string        `enum:",rotate,evacuate,widen" default:"" placeholder:"HOW" help:"The recorder that reads also changes the committees, over and over: rotate, evacuate or widen. It needs private/. Give it to every recorder, since only one committee's liars then lie."`
	// Dial, if set, gives the dialer of a collector, by its name, or of the other clients.
	Dial func(host string) Dialer `kong:"-"`
	// Setup goes into the record's header.
	Setup record.Setup `kong:"-"`
	// LyingRegion, if set, has the only liars: all of its collectors.
	LyingRegion string `kong:"-"`
	// Dead, if set, says which further lines, by number, are clear faults.
	Dead func(window int64, line int) bool `kong:"-"`
	// Edit has the inventory of the Setup edited all the time.
	Edit bool `kong:"-"`
	// Rewiring, if set, has room for one token. No line is added, retired or moved while somebody else's is in it.
	Rewiring chan struct{} `kong:"-"`
	// Attempts, if it has a receiver, is told the replica to which an operator is about to send a change.
	Attempts chan<- int `kong:"-"`
}

// A Dialer opens connections.
type Dialer = func(ctx context.Context, network, address string) (net.Conn, error)

// ClientsHost is what Config.Dial is asked for readers and operators.
const ClientsHost = "clients"

func (c Config) dialer(host string) Dialer {
	if c.Dial == nil {
		return new(net.Dialer).DialContext
	}
	return c.Dial(host)
}

func (c Config) script() Script {
	return Script{Seed: c.Seed, Carrier: c.Carrier, Households: c.Households, Ports: c.Ports, Dead: c.Dead}
}

const (
	startTimeout = 2 * time.Minute
	// margin is how long collectors play beyond the last window that is judged,
	// since recorders do not end at the same instant.
	margin = 2 * time.Second
)

// Run records until ctx ends or the duration is over, and then reads everything
// once more. It calls ready when its collectors are connected.
func Run(ctx context.Context, config Config, ready func()) error {
	access, err := config.access(principal.Reader)
	if err != nil {
		return err
	}
	starting, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	header, seats, err := config.survey(starting)
	if err != nil {
		return err
	}
	out, err := record.Create(filepath.Join(config.Out, config.fileName()), header)
	if err != nil {
		return err
	}
	// Links outlive ctx, so that the last windows' reports are sent again if need be.
	linked, unlink := context.WithCancel(context.WithoutCancel(ctx))
	defer unlink()
	fleet := &fleet{Config: config, linked: linked, addresses: slices.Concat(access.Addresses, config.Mergers), out: out}
	if err = fleet.connect(starting, seats); err == nil {
		ready()
		err = config.record(ctx, access, header, fleet, out)
	}
	return errors.Join(err, out.Close())
}

func (c Config) record(ctx context.Context, access *folder.Client, header record.Header, fleet *fleet, out *record.Writer) error {
	span := record.Span{First: header.LastClosed(now().Add(margin)) + 1}
	readers, err := newReaders(c, access, header, out, span.First)
	if err != nil {
		return err
	}
	operator, err := c.newOperator(readers)
	if err != nil {
		return err
	}
	var operating, reading sync.WaitGroup
	finishing, finish := context.WithCancel(context.WithoutCancel(ctx))
	defer finish()
	if c.Duration > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, c.Duration)
		defer cancel()
	}
	for _, collector := range fleet.collectors {
		fleet.play(ctx, collector, header.LastClosed(now()))
	}
	if c.hosts(0) {
		reading.Go(func() { readers.run(finishing) })
		reading.Go(func() { span.EarlierOpenUntil = readers.watchEarlierLists(finishing) })
	}
	if c.hosts(0) && c.KeepUp {
		reading.Go(func() { readers.keepUp(finishing) })
	}
	if operator != nil && c.Operate {
		operating.Go(func() { operator.run(ctx) })
	}
	var adjusted, churned, moved, edited error
	if operator != nil && c.Adjust {
		operating.Go(func() { adjusted = operator.adjust(ctx, fleet.seats) })
	}
	if operator != nil && c.Churn {
		operating.Go(func() { churned = operator.churn(ctx, fleet) })
	}
	if operator != nil && c.Move != "" {
		operating.Go(func() { moved = operator.move(ctx, fleet) })
	}
	if operator != nil && c.Edit {
		operating.Go(func() { edited = operator.edit(ctx) })
	}
	<-ctx.Done()
	span.Last = header.LastClosed(now().Add(-margin))
	operating.Wait()
	fleet.playing.Wait()

	if readers.await(finishing, span.Last); c.hosts(0) {
		readers.sweep(finishing, span.Last)
		span.EarlierLists = tips(readers.earlierLists(finishing))
	}
	if operator != nil {
		operator.sweep(finishing)
	}
	finish()
	reading.Wait()
	out.Write(record.Event{Span: &span})
	return errors.Join(adjusted, churned, moved, edited)
}

func (c Config) hosts(part int) bool { return len(c.Part) == 0 || slices.Contains(c.Part, part) }

func (c Config) fileName() string {
	if len(c.Part) == 0 {
		return "all" + record.Extension
	}
	return "part-" + strconv.Itoa(c.Part[0]) + record.Extension
}

func (c Config) access(role principal.Role) (*folder.Client, error) {
	access, err := folder.LoadClient(c.Dir, role)
	if err == nil && len(c.Aggregators) > 0 {
		access.Addresses = c.Aggregators
	}
	return access, err
}

// survey waits for the cluster, and casts all of its seated collectors.
func (c Config) survey(ctx context.Context) (header record.Header, seats []seat, err error) {
	if c.Parts < 1 || slices.ContainsFunc(c.Part, func(part int) bool { return part < 0 || part >= c.Parts }) {
		return header, nil, fmt.Errorf("--part %v is not within --parts %d", c.Part, c.Parts)
	}
	access, err := c.access(principal.Operator)
	if err != nil {
		return header, nil, err
	}
	cluster, err := client.New(client.Config{Addresses: access.Addresses, CA: access.CA, Token: access.Token, Dial: c.dialer(ClientsHost)})
	if err != nil {
		return header, nil, err
	}
	defer cluster.Close()
	var status client.Status
	if ended := pace.Until(ctx, func() bool {
		if status, err = cluster.Status(ctx); err == nil {
			seats, err = c.cast(ctx, cluster)
		}
		return err == nil && status.PerLine > 0
	}); ended != nil {
		return header, nil, fmt.Errorf("the cluster does not serve: %w", errors.Join(ended, err))
	}
	header = record.Header{Cluster: status.Cluster, WindowMS: status.WindowMS, LagMS: status.LagMS, PerLine: status.PerLine, Aggregators: len(access.Addresses)}
	header.Setup, header.Mergers = c.Setup, len(c.Mergers)
	for _, aggregator := range status.Aggregators {
		if aggregator.Voter {
			header.Voters++
		}
	}
	return header, seats, nil
}

func (c Config) cast(ctx context.Context, cluster *client.Client) (seats []seat, err error) {
	for committee, err := range cluster.Committees(ctx) {
		if err != nil {
			return nil, err
		}
		var names []string
		for _, member := range committee.Members {
			names = append(names, member.Name)
		}
		share := c.Liars
		if c.Move != "" && committee.Index != 1 {
			share = 0 // The liars are then a minority of any committee that they can be dealt into.
		}
		seats = append(seats, c.script().cast(committee.Index, names, share)...)
	}
	return c.locate(seats), nil
}

// locate gives the seats their regions. It adds the spares, since a change may seat them.
func (c Config) locate(seats []seat) []seat {
	for _, name := range slices.Sorted(maps.Keys(c.Setup.Vantages)) {
		at := slices.IndexFunc(seats, func(s seat) bool { return s.name == name })
		if at < 0 {
			at, seats = len(seats), append(seats, seat{name: name, committee: -1})
		}
		if seats[at].vantage = c.Setup.Vantages[name]; c.LyingRegion != "" {
			seats[at].lies = seats[at].vantage.Region == c.LyingRegion
		}
	}
	return seats
}
