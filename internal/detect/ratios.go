package detect

import "math"

// ratios returns, for each bin, a generous estimate of the share of whole's scores
// from there up that part also has. A share stays as it was in the bin before,
// unless there is evidence against that from least scores or more.
func ratios(part, whole *histogram, least float64) *table {
	some, all := part.atLeast(), whole.atLeast()
	var result table
	share, first := 1.0, binOf(1)
	for bin := range bins {
		// A large share comes from long excursions, whose windows are not independent.
		doubt := math.Sqrt(some[bin]) * (1 + 3*some[bin]/(all[bin]+4))
		generous := min(1, (some[bin]+doubt+1.5)/(all[bin]+4))
		if bin == first || bin > first && all[bin] >= least && (generous < share || some[bin] > share*all[bin]) {
			share = generous
		}
		result[bin] = float32(share)
	}
	return &result
}

// shares is ratios as counted.
func shares(part, whole *histogram) *table {
	some, all := part.atLeast(), whole.atLeast()
	var result table
	for bin := range bins {
		result[bin] = float32(some[bin] / max(all[bin], 1))
	}
	return &result
}

// thin lowers the ratios above the last few pairs, if many single values went higher
// still. Those are independent spikes, which pair up less often as they get rarer.
func thin(sticky *table, pairs, peaks *histogram) {
	some, all := pairs.atLeast(), peaks.atLeast()
	if blips := binOf(3 * float32(edgeOf(startOfTop(&some, 0.5)))); all[blips] > 0 {
		for bin := blips; bin < bins; bin++ { // They are no part of the noise below, however sticky that is.
			sticky[bin] = min(sticky[bin], float32(1.5/(min(all[blips], 32)+8)))
		}
	}
	from := startOfTop(&some, 3) + 1
	if from == bins || all[from] < 64 { // Among fewer, sticky values may fail to pair up by chance.
		return
	}
	for bin := from; bin < bins; bin++ {
		sticky[bin] *= float32(max(all[bin], 4) / all[from])
	}
}
