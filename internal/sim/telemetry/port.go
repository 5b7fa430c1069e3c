package telemetry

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
