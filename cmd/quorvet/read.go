package main

type readCommands struct {
	Reading   readerCommands   `embed:"" group:"Read a running cluster"`
	OnCall    onCallCommands   `embed:"" group:"On call, with a responder's or an operator's token"`
	Operating operatorCommands `embed:"" group:"Put things right, with an operator's token"`
}

type readerCommands struct {
	Alerts    alertsCommand    `cmd:"" help:"Print a window's alerts, or follow them."`
	Windows   windowsCommand   `cmd:"" help:"List windows with their counts and latency; by default, five minutes of them."`
	Network   networkCommand   `cmd:"" help:"Count the faulty, blind, silenced and off lines by region, node or port."`
	Incidents incidentsCommand `cmd:"" help:"List incidents; by default, the live ones."`
	Incident  incidentCommand  `cmd:"" help:"Show one incident, or its lines, history or evidence."`
	Events    eventsCommand    `cmd:"" help:"Print what happened to incidents, silences and the cluster, or follow it."`
	Activity  activityCommand  `cmd:"" help:"List what people have done, newest first."`
	Silences  silencesCommand  `cmd:"" help:"List silences."`
	Graph     graphCommand     `cmd:"" help:"Show the metrics of a line, a port or a node over the last day."`
	History   historyCommand   `cmd:"" help:"Show when a line was alerting, blind or off; by default, over a day."`
	Report    reportCommand    `cmd:"" help:"Sum the healthy, faulty, unmeasured, silenced and off time of places or lines; by default, over a day."`
	Evidence  evidenceCommand  `cmd:"" help:"Show what each of a line's collectors said."`
	Status    statusCommand    `cmd:"" help:"Show the cluster's health."`
	Verify    verifyCommand    `cmd:"" help:"Walk the chain of windows on every replica, and report any difference."`
}

type onCallCommands struct {
	Acknowledge acknowledgeCommand `cmd:"" aliases:"ack" help:"Take an incident."`
	Note        noteCommand        `cmd:"" help:"Add a note to an incident."`
	Silence     silenceCommand     `cmd:"" help:"Keep a place from paging during maintenance."`
	Unsilence   unsilenceCommand   `cmd:"" help:"End a silence early."`
}

type operatorCommands struct {
	Accept     acceptCommand     `cmd:"" help:"Make a lasting, harmless change in some lines their new normal."`
	Collectors collectorsCommand `cmd:"" help:"List the collectors, the most troubled first."`
	Suspects   suspectsCommand   `cmd:"" help:"Rank the collectors that depart from their committees."`
	Quarantine quarantineCommand `cmd:"" help:"Make collectors' reports count as missing."`
	Release    releaseCommand    `cmd:"" help:"End the quarantine of collectors."`
	Vouch      vouchCommand      `cmd:"" help:"Let the surviving aggregators recover without a voter that will never return."`
}
