package detect_test

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/quorvet/quorvet/internal/support/knownbug"
)

// The OLT names a cause only as a modem goes down, so it never names the cut.
func TestKnownIssueAFibreThatIsCutWhileItsModemIsOffStaysOff(t *testing.T) {
	t.Parallel()
	const end = 6000
	p := &plant{random: rand.New(rand.NewPCG(1, 78)), olt: "huawei", stateEvery: 10, lag: end, troubles: []trouble{{'p', 1000, 2400}, {'c', 2000, end}}}
	p.start()
	var marks []byte
	for window := range end / 10 {
		marks = append(marks, p.play(window))
	}
	got := string(marks[len(marks)-20:])
	knownbug.Shows(t, strings.Trim(got, "o") == "", "an hour after its power has returned, it reads %s", got)
}

// To alert would give a ticket to each household that is off at a restart.
func TestKnownIssueALineThatIsOffAtItsCollectorsStartIsOnlyBlind(t *testing.T) {
	t.Parallel()
	const dyingGasp = 13
	p := &plant{random: rand.New(rand.NewPCG(1, 78)), pingEvery: 2, troubles: []trouble{{'p', 0, 2000}}}
	p.start()
	var marks []byte
	for window := range 180 {
		p.send("hwGponDeviceOntControlLastDownCause", 10*window+3, dyingGasp)
		marks = append(marks, p.play(window))
	}
	got := string(marks[len(marks)-20:])
	knownbug.Shows(t, strings.Trim(got, "?") == "", "after half an hour it reads %s", got)
}
