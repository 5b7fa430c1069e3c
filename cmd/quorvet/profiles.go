package main

import (
	"fmt"
	"os"

	"github.com/quorvet/quorvet/internal/collector/profile"
)

type profilesCommand struct {
	Name string `arg:"" optional:"" help:"The profile to print. With none, their names are listed."`
}

func (profilesCommand) Help() string {
	return `A profile says what well-known metrics mean. All are built in and in use.

Examples:

	quorvet profiles
	quorvet profiles dsl`
}

func (c profilesCommand) Run() error {
	if c.Name == "" {
		for _, name := range profile.Names() {
			fmt.Println(name)
		}
		return nil
	}
	text, err := profile.Text(c.Name)
	if err == nil {
		_, err = os.Stdout.Write(text)
	}
	return err
}
