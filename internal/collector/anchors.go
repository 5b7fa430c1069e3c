package collector

import (
	"slices"

	"github.com/quorvet/quorvet/internal/collector/memory"
	"github.com/quorvet/quorvet/internal/model/anchor"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// This file carries anchors between the collector's memory and its cluster.

// mostQuestions is how many a collector asks about one duty at a time.
const mostQuestions = 4

// askForAnchors needs the lock.
func (c *Collector) askForAnchors(window int64, news *memory.News) {
	c.memory.NoteShared(c.lineTable.shared, c.lineTable.index, news) // It needs that for the answers.
	a := c.lineTable.assignment
	for _, duty := range a.Duties() {
		for asked := range slices.Chunk(c.memory.Due(window, duty.Lines, c.lineTable.index, news, mostQuestions*wire.MaxAsked), wire.MaxAsked) {
			c.ask(wire.Anchors{Revision: a.Revision, Epoch: duty.Epoch, Window: window, Asked: asked})
		}
	}
}

func (c *Collector) askCluster(question wire.Anchors) {
	if c.config.Answer != nil {
		if answer := c.config.Answer(question); answer != nil {
			go c.onAnchors(*answer) // The caller holds the lock.
			return
		}
	}
	c.uplink.Ask(question)
}

// onAnchors answers an aggregator's poll, or takes its answer.
func (c *Collector) onAnchors(message wire.Anchors) *wire.Anchors {
	c.mu.Lock()
	defer c.mu.Unlock()
	var lines []string // none if the message is about another assignment
	if a := c.lineTable.assignment; a != nil && a.Revision >= message.Revision {
		for _, duty := range a.Duties() {
			if duty.Epoch == message.Epoch {
				lines = duty.Lines
			}
		}
	}
	if message.Poll {
		return c.answerPoll(message, lines)
	}
	told, err := anchor.Unpack(message.Lines)
	if err != nil {
		c.logger.Warn("cannot read an aggregator's answer", "error", err)
	}
	for _, line := range told {
		if int64(line.Number) < int64(len(lines)) {
			c.memory.Take(message.Window, lines[line.Number], line)
		}
	}
	return nil
}

// answerPoll offers as many of the lines that were asked about as fit in a frame.
func (c *Collector) answerPoll(poll wire.Anchors, lines []string) *wire.Anchors {
	answer, listed := poll.Reply(), min(len(lines), 4*wire.MaxAnchorsSize) // Their bits take half a frame at most.
	answer.Moved = lineset.NewBitmap(listed)
	var pack anchor.Pack
	room := poll.AnswerSize() - len(answer.Frame())
	for _, position := range poll.Asked {
		if int64(position) >= int64(len(lines)) || !c.memory.Offer(&pack, room, position, c.lineTable.index[lines[position]]) {
			break
		}
	}
	for position, name := range lines[:listed] {
		if c.memory.Moved(poll.Window, c.lineTable.index[name]) {
			answer.Moved.Add(uint32(position))
		}
	}
	answer.Lines = pack.Bytes()
	return answer
}
