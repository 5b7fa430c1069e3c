package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/api"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/pki/folder"
)

type revokeCommand struct {
	Name    string       `arg:"" help:"The collector. Its seat stays empty until you replace or remove it."`
	Cluster clusterFlags `embed:""`
	Reason  string       `placeholder:"TEXT" help:"Why, for the record."`
	Yes     bool         `short:"y" help:"Go ahead even if lines would be left blind."`
}

func (revokeCommand) Help() string {
	return `Example:

	quorvet admin revoke edge-3 fleet --reason stolen`
}

func (c revokeCommand) Run(ctx context.Context, logger *slog.Logger) error {
	cluster, err := c.Cluster.connect(principal.Operator, logger)
	if err != nil {
		return err
	}
	request := client.Revocation{Role: string(principal.Collector), Name: c.Name, Reason: c.Reason}
	err = cluster.Revoke(ctx, request)
	if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.BlindLines > 0 {
		if !c.Yes {
			if err := confirm(ctx, refusal.Message+". Revoke it anyway?"); err != nil {
				return err
			}
		}
		request.AcceptBlindLines = refusal.BlindLines
		err = cluster.Revoke(ctx, request)
	}
	if err == nil {
		fmt.Printf("Revoked collector %s. Fill its seat with `quorvet admin replace`.\n", c.Name)
	}
	return err
}

type tokenCommand struct {
	Name     string         `arg:"" help:"Who it is for. Events record this name. It is never used twice, unless to renew a token that expires."`
	Dir      string         `arg:"" default:"." env:"QUORVET_DIR" help:"The folder that init made. By default, the current one."`
	Role     string         `enum:"reader,responder,editor,operator" default:"reader" help:"reader, responder, editor or operator. A responder also acknowledges, notes and silences. An editor also edits the inventory. An operator may do anything."`
	ValidFor *time.Duration `placeholder:"DURATION" help:"How long it lasts, such as 90d. By default, until it is revoked."`
}

func (tokenCommand) Help() string {
	return `Example:

	quorvet admin token ana fleet --role responder --valid-for 90d > ana.token`
}

func (c tokenCommand) Run() error {
	home, err := folder.LoadOperator(c.Dir)
	if err != nil {
		return err
	}
	var expires time.Time
	if c.ValidFor != nil {
		if expires = time.Now().Add(*c.ValidFor); *c.ValidFor < time.Second {
			return errors.New("--valid-for must be at least 1s")
		}
	}
	token, err := home.IssueTokenUntil(principal.Identity{Role: principal.Role(c.Role), Name: c.Name}, expires)
	if err == nil {
		fmt.Println(token)
	}
	return err
}

type revokeTokenCommand struct {
	Name    string       `arg:"" help:"The token's name. Those that init made are named reader and operator."`
	Cluster clusterFlags `embed:""`
	Reason  string       `placeholder:"TEXT" help:"Why, for the record."`
	Yes     bool         `short:"y" help:"Go ahead even if the folder has no record of that name."`
}

func (revokeTokenCommand) Help() string {
	return `Example:

	quorvet admin revoke-token ana fleet --reason "left the team"`
}

func (c revokeTokenCommand) Run(ctx context.Context, logger *slog.Logger) error {
	cluster, err := c.Cluster.connect(principal.Operator, logger)
	if err != nil {
		return err
	}
	roles, err := c.roles(ctx)
	if err != nil {
		return err
	}
	for _, role := range roles {
		if err := cluster.Revoke(ctx, client.Revocation{Role: string(role), Name: c.Name, Reason: c.Reason}); err != nil {
			return err
		}
		fmt.Printf("Revoked the %s token named %s. An aggregator that is cut off stops serving it within %.0f minutes.\n", role, c.Name, api.RevocationBound.Minutes())
	}
	return nil
}

// roles returns the token's role. If the folder's record is lost, or the name mistyped, it asks before it returns all.
func (c revokeTokenCommand) roles(ctx context.Context) ([]principal.Role, error) {
	var holder principal.Identity
	home, err := c.Cluster.home()
	if err == nil {
		holder, err = home.TokenHolder(c.Name)
	}
	if err == nil {
		return []principal.Role{holder.Role}, nil
	}
	if !c.Yes {
		if refusal := confirm(ctx, fmt.Sprintf("There is no record to check the name against: %v. Revoke any token named %q?", err, c.Name)); refusal != nil {
			return nil, fmt.Errorf("%w: %w", err, refusal)
		}
	}
	return []principal.Role{principal.Operator, principal.Editor, principal.Responder, principal.Reader}, nil
}

type rekeyCommand struct {
	Dir    string `arg:"" default:"." env:"QUORVET_DIR" help:"The folder that init made. By default, the current one."`
	Finish bool   `help:"End the old key, and with it every token that was not issued again."`
}

func (rekeyCommand) Help() string {
	return `Whoever has private/token.key can make an operator's token. So can whoever has an aggregator's
folder, if its token.key has a row that begins with qvkey1, as those of earlier releases do.
After each of the two steps, copy aggregators/I/token.key to each. None needs a restart. If the
key was stolen, take both steps before you copy it.

Examples:

	quorvet admin rekey fleet
	quorvet admin rekey fleet --finish`
}

func (c rekeyCommand) Run() error {
	home, err := folder.LoadOperator(c.Dir)
	if err != nil {
		return err
	}
	if !c.Finish {
		tokens, err := home.Rekey()
		if err == nil {
			fmt.Printf("Issued %d tokens again, under a new key; revoked ones stay revoked. Copy token.key to each aggregator from its folder in aggregators/,\n"+
				"hand out the new tokens, and then run this with --finish. Until then the old tokens work too.\n", tokens)
		}
		return err
	}
	if !home.Rekeying() {
		return errors.New("no change of key is under way: run this without --finish first")
	}
	if err := home.DropOldKey(); err != nil {
		return err
	}
	fmt.Println("Dropped the old key. Copy token.key to each aggregator from its folder in aggregators/. It then refuses the old tokens.")
	return nil
}
