package main

import (
	"fmt"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
)

type completionCommand struct {
	Shell string `arg:"" enum:"bash,zsh,fish" help:"bash, zsh or fish."`
}

func (completionCommand) Help() string {
	return `Examples:

    source <(quorvet completion bash)
    quorvet completion zsh > "${fpath[1]}/_quorvet"
    quorvet completion fish > ~/.config/fish/completions/quorvet.fish`
}

func (c completionCommand) Run(k *kong.Context) error {
	_, err := fmt.Fprint(k.Stdout, completionScripts[c.Shell])
	return err
}

type completeCommand struct {
	Words []string `arg:""`
}

func (c completeCommand) Run(k *kong.Context) error {
	typed := c.Words[len(c.Words)-1]
	for _, word := range nextWords(k.Model.Node, c.Words[:len(c.Words)-1], strings.HasPrefix(typed, "-")) {
		if strings.HasPrefix(word, typed) {
			fmt.Fprintln(k.Stdout, word)
		}
	}
	return nil
}

// nextWords returns the commands, flags or values that may follow some words.
func nextWords(command *kong.Node, words []string, wantFlag bool) (next []string) {
	for _, word := range words {
		if i := slices.IndexFunc(command.Children, func(n *kong.Node) bool { return n.Name == word }); i >= 0 {
			command = command.Children[i]
		}
	}
	for _, flag := range slices.Concat(command.AllFlags(true)...) {
		if len(words) > 0 && words[len(words)-1] == "--"+flag.Name && !flag.IsBool() {
			return choices(flag.Value)
		}
		next = append(next, "--"+flag.Name)
	}
	if wantFlag {
		return next
	}
	if len(command.Positional) > 0 {
		return choices(command.Positional[0])
	}
	next = nil
	for _, child := range command.Children {
		if !child.Hidden {
			next = append(next, child.Name)
		}
	}
	return next
}

func choices(value *kong.Value) []string {
	return slices.DeleteFunc(value.EnumSlice(), func(choice string) bool { return choice == "" })
}

// Each script passes the words up to the cursor to "quorvet complete", and
// offers file names when that prints nothing.
var completionScripts = map[string]string{
	"bash": `_quorvet() {
  mapfile -t COMPREPLY < <(quorvet complete "${COMP_WORDS[@]:0:COMP_CWORD+1}")
}
complete -o default -F _quorvet quorvet
`,
	"zsh": `#compdef quorvet
_quorvet() {
  local -a found=(${(f)"$(quorvet complete "${(@)words[1,CURRENT]}")"})
  if (( $#found )); then compadd -- $found; else _files; fi
}
if [[ $funcstack[1] == _quorvet ]]; then _quorvet; else compdef _quorvet quorvet; fi
`,
	"fish": `function __quorvet
  set -l typed (commandline -ct)
  quorvet complete (commandline -opc) "$typed"
end
complete -c quorvet -f -n 'count (__quorvet) >/dev/null' -a '(__quorvet)'
`,
}
