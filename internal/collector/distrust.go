package collector

import (
	"context"
	"encoding/json"
	"log/slog"
	"maps"

	"github.com/quorvet/quorvet/internal/collector/uplink"
	"github.com/quorvet/quorvet/internal/pki/identity"
)

// A collector keeps the aggregators that its assignment distrusts. After a restart it would otherwise dial
// a removed one's address again, and whoever had stolen that one's key could give it a false assignment.

const distrustFile = "distrust.json"

// storedDistrust is the form of distrustFile.
type storedDistrust struct {
	Version int `json:"version"`
	// Listed is what ca.pem distrusted at the time. A thief of two keys can have a collector distrust the true
	// aggregators, so the operator's word comes first: a ca.pem that has changed voids the file.
	Listed identity.Distrust `json:"listed"`
	Told   identity.Distrust `json:"told"`
}

// distrustKeeper stores what the credentials have heard to distrust.
type distrustKeeper struct {
	credentials *identity.Credentials
	disk        disk
	// told is the latest. Only the goroutine that calls save uses it.
	told identity.Distrust
	// unsaved holds the latest that is not on the disk yet.
	unsaved chan identity.Distrust
}

func loadDistrust(d disk, given uplink.Credentials, logger *slog.Logger) (*distrustKeeper, error) {
	credentials, certified := given.(*identity.Credentials)
	if !certified { // A simulation's stand-in checks no certificates.
		credentials = new(identity.Credentials)
	}
	k := &distrustKeeper{credentials: credentials, disk: d, unsaved: make(chan identity.Distrust, 1)}
	stored, err := readJSON[storedDistrust](d, distrustFile, 1)
	if len(stored.Told) > 0 && maps.Equal(stored.Listed, credentials.Listed()) {
		k.told = stored.Told
		credentials.AlsoDistrust(k.told, d.path(distrustFile))
	}
	return k, d.setAside(distrustFile, err, logger)
}

// RecallDistrust has credentials refuse the aggregators that a collector with this data folder was told to. It is for when none runs.
func RecallDistrust(data string, credentials *identity.Credentials) error {
	_, err := loadDistrust(disk(data), credentials, slog.Default())
	return err
}

// save is called once the credentials have heard an assignment. It never waits for the disk.
func (k *distrustKeeper) save() {
	told := k.credentials.Told()
	if maps.Equal(told, k.told) {
		return
	}
	k.told = told
	select {
	case <-k.unsaved:
	default:
	}
	k.unsaved <- told
}

// keepDistrust saves what the collector is told, until ctx ends.
func (c *Collector) keepDistrust(ctx context.Context) {
	for k := c.distrust; ; {
		select {
		case <-ctx.Done():
			return
		case told := <-k.unsaved:
			text, _ := json.Marshal(storedDistrust{1, k.credentials.Listed(), told}) // This type always encodes.
			if err := k.disk.write(distrustFile, text); err != nil {
				c.logger.Warn("cannot save which aggregators were removed: copy the new ca.pem here before a restart", "error", err)
			}
		}
	}
}
