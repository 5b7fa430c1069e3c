package main

import (
	"cmp"
	"fmt"
	"runtime"
	"runtime/debug"
	"strings"

	"github.com/alecthomas/kong"
)

type aboutCommands struct {
	Version     versionCommand    `cmd:"" help:"Print the version of this build."`
	Completion  completionCommand `cmd:"" help:"Print a script that makes a shell complete commands and flags."`
	Complete    completeCommand   `cmd:"" hidden:"" passthrough:""`
	VersionFlag versionFlag       `name:"version" hidden:""`
}

type versionCommand struct{}

// release is this tree's version. The commit of a release drops the "-dev".
const release = "0.8.0-dev"

func version() string {
	info, _ := debug.ReadBuildInfo()
	return versionOf(release, info)
}

// versionOf adds the commit, if the go command has stamped one, to any build but a clean one of a release.
func versionOf(release string, info *debug.BuildInfo) string {
	var commit, changed string
	for _, setting := range cmp.Or(info, new(debug.BuildInfo)).Settings {
		if setting.Key == "vcs.revision" {
			commit = setting.Value
		} else if setting.Key == "vcs.modified" && setting.Value == "true" {
			changed = ".dirty"
		}
	}
	if commit == "" || changed == "" && !strings.Contains(release, "-") {
		return release
	}
	return fmt.Sprintf("%s+%.7s%s", release, commit, changed)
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
