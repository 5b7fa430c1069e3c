// Package rig is linked into the audit's builds of the product, and into no
// other. It gives an aggregator a clock, a disk and a source address that the
// chaos command controls through files in the aggregator's folder.
package rig

import (
	"net"
	"os"
	"path/filepath"
	"sync"
	"time"
)

// The names of the controls.
const (
	// Skew holds a duration that is added to the wall clock.
	Skew = "skew"
	// Slow holds a duration that each sync takes.
	Slow = "slow"
	// Full makes every write fail while it exists.
	Full = "full"
	// Source holds the IP address to dial from.
	Source = "source"
)

// SkewVariable holds the duration by which a recorder's collectors' clocks are wrong.
const SkewVariable = "AUDIT_COLLECTOR_SKEW"

// Controls is the folder of one aggregator's controls.
type Controls string

// Of returns the controls of the aggregator with the given folder.
func Of(folder string) Controls { return Controls(filepath.Join(folder, "rig")) }

// own returns the controls of this process, which runs as `quorvet aggregator FOLDER` or `quorvet restore FILE FOLDER`.
func own() Controls {
	if os.Args[1] == "restore" {
		return Of(os.Args[3])
	}
	return Of(os.Args[2])
}

func (c Controls) path(name string) string { return filepath.Join(string(c), name) }

// Set sets a control, or clears it if value is empty.
func (c Controls) Set(name, value string) error {
	if value == "" {
		return os.RemoveAll(c.path(name))
	}
	if err := os.MkdirAll(c.path(marksDir), 0o700); err != nil {
		return err
	}
	if err := os.WriteFile(c.path(name+".new"), []byte(value), 0o600); err != nil {
		return err
	}
	return os.Rename(c.path(name+".new"), c.path(name))
}

func (c Controls) get(name string) string {
	value, _ := os.ReadFile(c.path(name)) // An absent control is empty.
	return string(value)
}

func duration(text string) time.Duration {
	d, _ := time.ParseDuration(text) // An empty control is no time.
	return d
}

// ClockSkew returns how wrong this aggregator's clock is now.
func ClockSkew() time.Duration { return duration(own().get(Skew)) }

// CollectorSkew returns how wrong the clocks of this process's collectors are.
var CollectorSkew = sync.OnceValue(func() time.Duration { return duration(os.Getenv(SkewVariable)) })

// SourceAddress returns the address that this aggregator dials from, by which the proxies know it.
func SourceAddress() net.Addr { return &net.TCPAddr{IP: net.ParseIP(own().get(Source))} }
