package collector

import (
	"fmt"
	"testing"
	"testing/synctest"
)

// A channel is known by its id or its frequency, which a modem changes when it loses the channel or is moved to another.
func TestAChannelThatIsReplacedByOneWorseThanAllAlerts(t *testing.T) {
	type change struct{ well, faulty []string }
	const first = "modem,channel=1,channel_id=11 snr_db=38,power_dbmv=3"
	well := []string{first, "modem,channel=2,channel_id=12 snr_db=37,power_dbmv=2"}
	eachCase(t, map[string]change{
		"an empty row":      {well, []string{first, "modem,channel=2,channel_id=0 snr_db=0,power_dbmv=0"}},
		"a row of noise":    {well, []string{first, "modem,channel=2,channel_id=0 snr_db=3.5,power_dbmv=2"}},
		"a weak row":        {well, []string{first, "modem,channel=2,channel_id=0 snr_db=37,power_dbmv=-30"}},
		"a radio that hops": {[]string{"radio,frequency=5180 snr_db=38"}, []string{"radio,frequency=5500 snr_db=18"}},
	}, func(t *testing.T, _ string, c change) {
		b := newBench(t, "", assignment(0, names(0, 1)))
		b.send(30, always(c.well...))
		wantLetters(t, b.storyOf(30, always(c.faulty...)), `.{0,4}A+`)
		wantLetters(t, b.storyOf(10, always(c.well...)), `.{0,4}\.+`)
		wantLetters(t, b.storyOf(30, always(c.faulty...)), `.{0,4}[A?]+`)
	})
}

func TestChannelsThatAreReplacedByOthersAsGoodAreHealthy(t *testing.T) {
	eachCase(t, map[string][]string{
		"in another order": {"modem,channel=1,channel_id=21 snr_db=31,power_dbmv=8", "modem,channel=2,channel_id=22 snr_db=38,power_dbmv=-4"},
		"between the two":  {"modem,channel=1,channel_id=21 snr_db=35,power_dbmv=2", "modem,channel=2,channel_id=22 snr_db=34,power_dbmv=1"},
		"better":           {"modem,channel=1,channel_id=21 snr_db=45,power_dbmv=2", "modem,channel=2,channel_id=22 snr_db=44,power_dbmv=1"},
	}, func(t *testing.T, _ string, after []string) {
		b := newBench(t, "", assignment(0, names(0, 1)))
		b.send(30, always("modem,channel=1,channel_id=11 snr_db=38,power_dbmv=-4", "modem,channel=2,channel_id=12 snr_db=32,power_dbmv=8"))
		wantLetters(t, b.storyOf(30, always(after...)), `[.?]{0,22}\.+`)
	})
}

func TestASignalThatComesAndGoesByItsNatureBlindsNoLine(t *testing.T) {
	eachCase(t, map[string]string{
		"a second carrier":   "lte,job=a scc_rsrp=-95,scc1_sinr=12",
		"a neighbour's cell": "lte,job=a neighbor_rsrq=-15",
		"a Wi-Fi station":    "wifi_station,mac=a signal_dbm=-60",
	}, func(t *testing.T, _ string, row string) {
		b, up := newBench(t, "", assignment(0, names(0, 1))), "lte,job=a link_up=1,rsrp=-90"
		b.send(30, always(up, row))
		wantLetters(t, b.storyOf(10, always(up)), `\.+`)
	})
}

func TestARadioThatHopsBackToAnEarlierChannelIsHealthy(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 1)))
		low, high := always("radio,frequency=5180 snr_db=30"), always("radio,frequency=5500 snr_db=38")
		b.send(30, low)
		wantLetters(t, b.storyOf(30, high), `[.?]{0,22}\.+`)
		for range 2 {
			wantLetters(t, b.storyOf(10, low), `[.?]{0,3}\.+`)
			wantLetters(t, b.storyOf(10, high), `[.?]{0,3}\.+`)
		}
	})
}

func TestAFaultyChannelsAlertFollowsItUntilAGoodOneTakesItsPlace(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 1)))
		second := func(id int, snr float64) func(int) []string {
			return always("modem,channel=1,channel_id=11 snr_db=32", fmt.Sprintf("modem,channel=2,channel_id=%d snr_db=%v", id, snr))
		}
		b.send(30, second(12, 38))
		wantLetters(t, b.storyOf(10, second(12, 20)), `.?A+`)
		wantLetters(t, b.storyOf(30, second(0, 3.5)), `[A?]{0,3}A+`)
		wantLetters(t, b.storyOf(30, second(13, 33)), `[A?]{0,22}\.+`)
		wantLetters(t, b.storyOf(10, second(13, 20)), `.?A+`)
	})
}
