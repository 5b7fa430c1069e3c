// Package placement says which collectors watch which lines of a [topology.Inventory]:
// the committees, the size that keeps them safe, and how they change.
//
// A committee's seats are spread evenly over the regions that reach its own, and collectors that would upset that stay spare.
// But a large region's own collectors take more seats if its neighbours would each test over 5,000 lines, or twice the
// fleet's mean if that is more. A port of over 5,000 lines is split like a node. A rotation swaps collectors only within their region.
//
// An edit adds, retires or re-places lines. It takes effect with the next window, or with a move that is about to start, and delays
// no move. The log holds only what it changes, and after many edits a checkpoint of the whole inventory, so that a restart stays quick.
// A move waits for 22 polls of each line's slowest metric, if those are under 1,024 windows apart, and never for a repair.
package placement
