package placement

import "github.com/quorvet/quorvet/internal/model/fdr"

// BarelyClear returns the range of e-values in which a clear fault has so few backers that one step's seats could lose it.
// Each backer from the bare majority up adds the least e-value of a clear fault.
func BarelyClear(rule *fdr.Rule) (least, most fdr.E) {
	least = rule.Clear()
	return least, least/2 + least*fdr.E(SeatsPerStep(rule.Params().PerLine))
}
