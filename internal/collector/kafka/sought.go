package kafka

import (
	"cmp"
	"math"
	"time"
)

// longestSought bounds the blindness of a line that shows life, while its state is sought. Many lines have none, and a busy topic's past takes days to read.
const longestSought = time.Hour

// A finding says what the host has been given of a line's states since it was sought.
type finding uint8

const (
	noState finding = iota
	// A formerState came under the key of another node than the line's. Its own may have sent a later one, to another partition.
	formerState
	// An oldState is of the past, where it may have been left behind: a key goes to another partition when the topic grows.
	oldState
	ownState
)

// mayBeOutdated reports whether another partition's past may have a later state.
func (f finding) mayBeOutdated() bool { return f == formerState || f == oldState }

// staysWithStatesLocked reports whether a line's states came alone in some partition, or beside other samples that still come there.
func (c *Consumer) staysWithStatesLocked(line string) bool {
	for _, p := range c.partitions {
		if here := p.Lines[line]; here != nil && here.given && (here.heard || !here.Mixed) {
			return true
		}
	}
	return false
}

// noteFoundLocked is for a state of the past. Keys tell nothing unless they name nodes.
func (c *Consumer) noteFoundLocked(here *carried, node string) {
	found := oldState
	if node != "" && c.foundOwnKey && here.keyedBy != node {
		found = formerState
	}
	here.given, here.line.Found = true, max(here.line.Found, found)
}

// Sought returns the lines whose states the past may still tell of, while any partition that may have those has not been read to its start.
// Their links may have been down since before the first record that has been read, so they may not be called healthy.
// A line is sought once on each node. The reading goes on for one that is let go sooner.
func (c *Consumer) Sought() map[string]bool {
	duty, sought := c.host.Duty(), map[string]bool{}
	if duty.Lines == nil { // The host has yet to learn them.
		return sought
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.followDutyLocked(&duty)
	now := time.Now()
	elapsed := now.Sub(cmp.Or(c.soughtAt, now))
	c.soughtAt = now
	unfinished := c.unfinishedLocked(&duty)
	seeksOwnStates := false
	for line, h := range c.lines {
		if !h.Sought && !h.Found.mayBeOutdated() {
			continue
		}
		readFor := c.leastReadLocked(unfinished, line, duty.NodeOf[line])
		allRead := readFor >= c.scope.lines[line]
		isLatest := allRead || h.Found == oldState && c.staysWithStatesLocked(line)
		if h.Found.mayBeOutdated() && isLatest {
			h.Found = ownState
		}
		seeksOwnStates = seeksOwnStates || h.Found.mayBeOutdated()
		switch {
		case !h.Sought:
		case allRead, c.needNotWaitLocked(line, h, &duty, readFor):
			h.Sought = false
		case duty.LacksStates || h.Found != noState:
			sought[line], h.SoughtFor = true, h.SoughtFor+elapsed
		}
	}
	c.seeksOwnStates.Store(seeksOwnStates)
	return sought
}

// needNotWaitLocked reports whether a line may be judged before the past has been read.
func (c *Consumer) needNotWaitLocked(line string, h *hearing, duty *Duty, readFor int32) bool {
	inherited, overdue := duty.Inherited[line], h.SoughtFor >= longestSought
	switch {
	case h.Found.mayBeOutdated(), h.Found == ownState && readFor == catchingUp:
		return inherited || overdue
	case h.Found == ownState: // A link that is down may be an unused port. Its anchors say so, or else an earlier record shows that it has worked.
		return inherited || overdue || !c.host.HasUnprovenState(line)
	case duty.Alive[line]: // Its anchors say whether it has any state.
		return inherited || overdue
	}
	// It sends just what a dead link would, and its earlier collectors may have left it before they found its state.
	return inherited && !duty.LacksStates
}

// catchingUp stands for the readFor of a partition whose recent records are still to be read. Any of those may be later than a state that has been found.
const catchingUp = -1

// unfinishedLocked returns the partitions that have records which some line has yet to be given. With each is its readFor.
func (c *Consumer) unfinishedLocked(duty *Duty) map[int32]int32 {
	unfinished := map[int32]int32{}
	if l := c.layout.Load(); l != nil {
		for number := range c.chooser.choose(duty, len(l.leaders)) {
			unfinished[number] = catchingUp
		}
	}
	for number, p := range c.partitions {
		switch {
		case p.hasBacklog() || !p.at.ReadAt.After(p.foundAt):
			unfinished[number] = catchingUp
		case p.readFor() < c.scope.widened:
			unfinished[number] = p.readFor()
		default:
			delete(unfinished, number)
		}
	}
	return unfinished
}

// leastReadLocked returns the least readFor where a line's states may be. That is not only where it has been heard, since they may have a key of their own.
func (c *Consumer) leastReadLocked(unfinished map[int32]int32, line, node string) int32 {
	least := int32(math.MaxInt32)
	for number, readFor := range unfinished {
		if readFor >= least {
			continue
		}
		p := c.partitions[number]
		if heardThere := p != nil && p.Lines[line] != nil; heardThere || c.mayHoldNode(number, node) {
			least = readFor
		}
	}
	return least
}
