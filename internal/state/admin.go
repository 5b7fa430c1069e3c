package state

var adminCommands []func() Command
