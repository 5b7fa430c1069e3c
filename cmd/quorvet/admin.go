package main

import (
	"cmp"
	"errors"
	"log/slog"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/pki/folder"
)

type adminCommands struct {
	Changing changingCommands `embed:"" group:"Change a running cluster, with an operator's token"`
}

type changingCommands struct {
	Apply     applyCommand     `cmd:"" help:"Apply a new inventory of lines or collectors."`
	Inventory inventoryCommand `cmd:"" help:"Put, retire, list or export lines, or sync them from NetBox. An editor's token will do."`
	Config    configCommand    `cmd:"" help:"Set or show the metric config of the fleet, or of a region."`
	Policy    policyCommand    `cmd:"" help:"Set or show the rules for pages and tickets."`
	Relays    relaysCommand    `cmd:"" help:"Set or show which relays feed which nodes, or make a relay's token."`
	Changes   changesCommand   `cmd:"" help:"Show, await, force or cancel the changes under way."`
	Admin     adminCommand     `cmd:"" help:"Manage collectors, committees, aggregators, credentials and retention."`
	Backup    backupCommand    `cmd:"" help:"Save the cluster's whole state to a file while it runs."`
	Restore   restoreCommand   `cmd:"" help:"Fill a stopped aggregator's data folder from a backup."`
}

type adminCommand struct {
	Enrol      enrolCommand      `cmd:"" group:"Collectors" aliases:"enroll" help:"Add a collector, and make its folder."`
	JoinToken  joinTokenCommand  `cmd:"" group:"Collectors" help:"Make a token with which one machine becomes a collector."`
	JoinTokens joinTokensCommand `cmd:"" group:"Collectors" help:"Make such a token for each collector in a file."`
	Replace    replaceCommand    `cmd:"" group:"Collectors" help:"Give a collector's seat to a new one, and make its folder."`
	Remove     removeCommand     `cmd:"" group:"Collectors" help:"Retire a collector once another has warmed up in its seat."`
	Revoke     revokeCommand     `cmd:"" group:"Collectors" help:"Refuse a collector's certificates at once, for good."`

	Committees committeesCommand `cmd:"" group:"Committees" help:"List who sits on each committee."`
	Rotate     rotateCommand     `cmd:"" group:"Committees" help:"Draw every seat again under a new placement key."`
	Evacuate   evacuateCommand   `cmd:"" group:"Committees" help:"Move a captured committee's lines, and retire its members."`

	AddAggregator     addAggregatorCommand     `cmd:"" group:"Aggregators" help:"Add an aggregator that is to become a voter, and make its folder."`
	AddMerger         addMergerCommand         `cmd:"" group:"Aggregators" help:"Add an aggregator that only merges reports, and make its folder."`
	Promote           promoteCommand           `cmd:"" group:"Aggregators" help:"Make an aggregator a voter once it has caught up."`
	SetSite           setSiteCommand           `cmd:"" group:"Aggregators" help:"Say at which site an aggregator stands."`
	RemoveAggregator  removeAggregatorCommand  `cmd:"" group:"Aggregators" help:"Remove an aggregator, and revoke its certificate."`
	ReplaceAggregator replaceAggregatorCommand `cmd:"" group:"Aggregators" help:"Add an aggregator, wait for it, and remove another."`

	Renew       renewCommand       `cmd:"" group:"Credentials and history" help:"Write new certificates into nodes' folders."`
	Token       tokenCommand       `cmd:"" group:"Credentials and history" help:"Issue a named token."`
	RevokeToken revokeTokenCommand `cmd:"" group:"Credentials and history" help:"Refuse a named token, for good."`
	Sessions    sessionsCommand    `cmd:"" group:"Credentials and history" help:"List or end the sessions of people who have signed on."`
	Rekey       rekeyCommand       `cmd:"" group:"Credentials and history" help:"Change the key that signs tokens, and issue them all again."`
	Retain      retainCommand      `cmd:"" group:"Credentials and history" help:"Set how long windows are kept."`
}

// home returns the operator's folder, for a command that makes credentials.
func (f clusterFlags) home() (*folder.Operator, error) {
	if f.Dir == "" {
		return nil, errors.New("this needs the folder that init made: name it, or set QUORVET_DIR")
	}
	return folder.LoadOperator(f.Dir)
}

// connectAtHome returns both the operator's folder and a client.
func (f clusterFlags) connectAtHome(logger *slog.Logger) (*folder.Operator, *client.Client, error) {
	home, homeErr := f.home()
	cluster, err := f.connect(principal.Operator, logger)
	return home, cluster, cmp.Or(homeErr, err)
}
