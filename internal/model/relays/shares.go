package relays

import "github.com/quorvet/quorvet/internal/model/placement"

// Thirds is how many relays a node has, if it has several.
const Thirds = 3

// A Share is the seats of a committee that one relay feeds: all of them, or a third, numbered from 1.
type Share int

// Whole is the share of a node's only relay.
const Whole Share = 0

// ShareOf returns that of the relay at some index among a node's.
func ShareOf(index, relays int) Share {
	if relays == 1 {
		return Whole
	}
	return Share(index + 1)
}

// Has reports whether a seat is in the share.
func (s Share) Has(seat int) bool { return s == Whole || seat%Thirds == int(s)-1 }

// Spare returns how many other members of a committee may lie while one of three relays does, and leave the
// misled and the liars a minority. It is negative if a third is itself no minority.
func Spare(seats int) int { return placement.Majority(seats) - 1 - largestThird(seats) }

func largestThird(seats int) int { return (seats + Thirds - 1) / Thirds }

// ChanceBeyondSpare returns the chance that a committee has more liars than that, if it is drawn from so many collectors.
func ChanceBeyondSpare(seats, collectors, liars int) float64 {
	return placement.Tail(collectors, liars, seats-largestThird(seats), Spare(seats)+1)
}
