package state

var incidentCommands []func() Command
