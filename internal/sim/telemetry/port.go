package telemetry

import "github.com/quorvet/quorvet/internal/sim/world"

// PortMetric is the light that a port receives from each of its lines. Lines have it only in a world with degraded ports.
const PortMetric = "olt_rx_power_dbm"

// dimming is the light that a degraded port's lines lose, in dB. That is too little for any of them to alert.
const dimming = 1.0

// PortLight returns the mean of a port's lines.
func PortLight(port uint32, degraded bool) float64 {
	level := -18 - float64(mix(0x11647, uint64(port))%60)/10
	if degraded {
		level -= dimming
	}
	return level
}

// LineLight returns one poll of a line. The lines of a port are up to 2 dB from its mean.
func LineLight(line, poller uint32, window int64, degraded bool) float64 {
	own, noise := dice(mix(0x11648, uint64(line))), dice(mix(mix(uint64(line), uint64(poller)), uint64(window)))
	return PortLight(line/world.PortLines, degraded) + own.between(-2, 2) + 0.08*noise.normal()
}
