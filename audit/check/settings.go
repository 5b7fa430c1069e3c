package check

import (
	"slices"
	"time"

	"github.com/quorvet/quorvet/audit/record"
)

// taskLimit is how long a change of many steps may take, counting only the time with a connected majority.
const taskLimit = 20 * time.Minute

// checkSettings wants each reading to give the value of an attempt that no later, confirmed one has replaced.
func (c *checker) checkSettings() {
	attempts, reported := map[record.Key][]record.Setting{}, map[record.Key]bool{}
	for _, s := range c.Settings {
		if !s.Read && !s.Refused() {
			attempts[s.Key] = append(attempts[s.Key], s)
		}
	}
	for _, read := range c.Settings {
		if !read.Read || reported[read.Key] {
			continue
		}
		var newest record.Setting
		for _, a := range attempts[read.Key] {
			if a.Confirmed() && a.Ended < read.Began && a.Began > newest.Began && !c.undone(a.Began, a.Ended, read.Ended) {
				newest = a
			}
		}
		lifted := read.Kind == record.Retain && read.Value == "0" && slices.ContainsFunc(c.Faults, func(f record.Fault) bool {
			return f.Effect == record.Undone && newest.Began <= f.End && f.End < read.Ended // A restore lifts the retention.
		})
		if newest.Confirmed() && !lifted && !slices.ContainsFunc(attempts[read.Key], func(a record.Setting) bool {
			return a.Value == read.Value && a.Ended >= newest.Began && a.Began < read.Ended
		}) {
			reported[read.Key] = true
			c.fail(NotUndone, 0, "%s %s was confirmed as %s at %v, and at %v it was %s, which only earlier attempts asked for",
				read.Kind, read.Subject, newest.Value, newest.Ended, read.Ended, read.Value)
		}
	}
}

// checkTasks wants every change of many steps to finish, with no force, whatever lines are faulty or off.
func (c *checker) checkTasks() {
	const step = 10 * time.Second
	for _, task := range c.Tasks {
		var had time.Duration
		for at := task.Began; at.Add(step) <= task.Ended; at = at.Add(step) {
			if c.timeline.healthy(at, at.Add(step)) {
				had += step
			}
		}
		if had > taskLimit {
			c.fail(Finishes, 0, "%s began at %v, and was not done after %v with a majority", task.What, task.Began, had)
		}
	}
}
