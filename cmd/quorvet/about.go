package main

import (
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/alecthomas/kong"
)

type aboutCommands struct {
	Version     versionCommand    `cmd:"" help:"Print the version of this build."`
	Completion  completionCommand `cmd:"" help:"Print a script that makes a shell complete commands and flags."`
	Complete    completeCommand   `cmd:"" hidden:"" passthrough:""`
	VersionFlag versionFlag       `name:"version" hidden:""`
}

type versionCommand struct{}

// version is what the go command stamped: a tag, or a commit after one.
func version() string {
	if info, ok := debug.ReadBuildInfo(); ok {
		return info.Main.Version
	}
	return "unknown"
}

func (versionCommand) Run(k *kong.Context) error {
	_, err := fmt.Fprintf(k.Stdout, "quorvet %s %s %s/%s\n", version(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
	return err
}

type versionFlag bool

// BeforeReset answers --version before kong misses a command.
func (versionFlag) BeforeReset(k *kong.Context) error {
	err := versionCommand{}.Run(k)
	if err == nil {
		k.Exit(0)
	}
	return err
}
