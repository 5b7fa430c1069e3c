package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/principal"
)

type policyCommand struct {
	Set    setPolicyCommand    `cmd:"" help:"Give the cluster a policy."`
	Remove removePolicyCommand `cmd:"" help:"Go back to the default rules."`
	Show   showPolicyCommand   `cmd:"" help:"Print the policy."`
}

type setPolicyCommand struct {
	File    string       `arg:"" help:"The policy, in YAML."`
	Cluster clusterFlags `embed:""`
}

func (setPolicyCommand) Help() string {
	return `Its keys are page, ticket_after and alert_labels. Try it first with backtest --policy.

Example:

	quorvet policy set policy.yaml fleet`
}

func (c setPolicyCommand) Run(ctx context.Context, logger *slog.Logger) error {
	text, _, err := readPolicy(c.File)
	if err != nil {
		return err
	}
	cluster, err := c.Cluster.connect(principal.Operator, logger)
	if err != nil {
		return err
	}
	policy, err := cluster.SetPolicy(ctx, string(text))
	if err == nil {
		fmt.Println("The policy is set.")
		warnOfUnknownLabels(policy.UnknownLabels)
	}
	return err
}

func readPolicy(path string) (text []byte, rules incident.Rules, err error) {
	if text, err = readSettings(path, incident.MaxRulesSize, "policy"); err != nil {
		return nil, rules, err
	}
	if rules, err = incident.ParseRules(text); err != nil {
		err = fmt.Errorf("%s: %w", path, err)
	}
	return text, rules, err
}

func warnOfUnknownLabels(names []string) {
	if len(names) > 0 {
		fmt.Fprintf(os.Stderr, "warning: the policy names labels that no line has: %s\n", strings.Join(names, ", "))
	}
}

type removePolicyCommand struct {
	Cluster clusterFlags `embed:""`
}

func (removePolicyCommand) Help() string {
	return `Example:

	quorvet policy remove fleet`
}

func (c removePolicyCommand) Run(ctx context.Context, logger *slog.Logger) error {
	cluster, err := c.Cluster.connect(principal.Operator, logger)
	if err != nil {
		return err
	}
	if _, err = cluster.SetPolicy(ctx, ""); err == nil {
		fmt.Println("The policy is removed.")
	}
	return err
}

type showPolicyCommand struct {
	Cluster clusterFlags `embed:""`
}

func (showPolicyCommand) Help() string {
	return `Example:

	quorvet policy show fleet > policy.yaml`
}

func (c showPolicyCommand) Run(ctx context.Context, logger *slog.Logger) error {
	cluster, err := c.Cluster.connect(principal.Reader, logger)
	if err != nil {
		return err
	}
	policy, err := cluster.Policy(ctx)
	if err != nil {
		return err
	}
	if policy.Text == "" {
		return errors.New("the cluster has no policy")
	}
	warnOfUnknownLabels(policy.UnknownLabels)
	_, err = fmt.Print(policy.Text)
	return err
}
