package main

import "github.com/quorvet/quorvet/audit/trial/story"

// A fault is a stretch of one line's life. A plan gives it in steps from the
// end of the history, and a fleet holds it in seconds from the start.
type fault struct {
	from, length float64
	// sigmas, if not zero, adds so many robust sigmas to the healthy samples in place of the story's own fault.
	sigmas float64
	// excused marks a fault that is only there for the test to have seen it.
	excused bool
}

func (f fault) end() float64 { return f.from + f.length }

// A plan says which lines fail, and when. The zero plan has no faults.
type plan struct {
	name  string
	steps int // that it takes, with time to recover
	// lay returns a line's faults, in order. The draw in shared, from 0 to 1, is the same for every line.
	lay func(line int, dice story.Dice, shared float64) []fault
	// jolts is set if the faults are in sigmas, and so not the stories' obvious ones.
	jolts bool
}

var (
	oneFault   = plan{name: "one", steps: 60, lay: onFirst(1, 30)}
	fiveFaults = plan{name: "five", steps: 60, lay: onFirst(5, 30)}
	longFault  = plan{name: "long", steps: 1050, lay: onFirst(1, 1000)}
	staggered  = plan{name: "staggered", steps: 110, lay: stagger(1)}
	// brief has faults of as few as one or two polls.
	brief = plan{name: "brief", steps: 40, lay: stagger(1.0 / 3)}

	allAtOnce = plan{name: "all", steps: 60, lay: func(_ int, _ story.Dice, shared float64) []fault {
		return []fault{{from: shared, length: 30}}
	}}

	flapping = plan{name: "flapping", steps: 140, lay: func(line int, dice story.Dice, _ float64) (faults []fault) {
		for i := 0.0; line == 0 && i < 5; i++ {
			faults = append(faults, fault{from: 25*i + dice.Float64(), length: 8})
		}
		return faults
	}}

	// recurring fails a tenth of the lines three times each.
	recurring = plan{name: "recurring", steps: 1400, lay: func(line int, dice story.Dice, _ float64) (faults []fault) {
		for i := 0.0; line%10 == 0 && i < 3; i++ {
			faults = append(faults, fault{from: 400*i + dice.Uniform(0, 200), length: dice.Uniform(3, 40)})
		}
		return faults
	}}

	// afterBlips is fiveFaults, once five other lines have failed for one window each.
	afterBlips = plan{name: "after-blips", steps: 60, lay: func(line int, dice story.Dice, shared float64) []fault {
		if blip := line - 10; blip >= 0 && blip < 5 {
			return []fault{{from: float64(8*blip - 50), length: 1, excused: true}}
		}
		return fiveFaults.lay(line, dice, shared)
	}}

	// jolt moves five lines enormously, for one window.
	jolt = plan{name: "jolt", steps: 18, jolts: true, lay: func(line int, _ story.Dice, _ float64) []fault {
		if line >= 5 {
			return nil
		}
		return []fault{{length: 1, sigmas: joltSizes[len(joltSizes)-1]}}
	}}

	// growingJolts leads up to that with smaller ones, on five new lines in each window.
	growingJolts = plan{name: "growing-jolts", steps: 30, jolts: true, lay: func(line int, _ story.Dice, _ float64) []fault {
		turn := line / 5
		if turn >= len(joltSizes) {
			return nil
		}
		return []fault{{from: float64(turn), length: 1, sigmas: joltSizes[turn], excused: turn < len(joltSizes)-1}}
	}}
)

var joltSizes = []float64{1, 1.4, 2, 2.8, 4, 5.6, 8, 11, 16, 23, 32, 45, 64, 128, 256, 1024}

// onFirst fails the first few lines within a step of each other.
func onFirst(lines int, length float64) func(int, story.Dice, float64) []fault {
	return func(line int, dice story.Dice, _ float64) []fault {
		if line >= lines {
			return nil
		}
		return []fault{{from: dice.Float64(), length: length}}
	}
}

// stagger fails a quarter of the lines, and some that the mixed stories make odd, at different times.
func stagger(scale float64) func(int, story.Dice, float64) []fault {
	return func(line int, dice story.Dice, _ float64) []fault {
		if line%4 != 0 && line%40 != 3 {
			return nil
		}
		return []fault{{from: scale * dice.Uniform(0, 50), length: scale * dice.Uniform(5, 30)}}
	}
}
