// Package unwind keeps a panic from turning into a hang.
package unwind

import "sync"

// Wait is deferred in place of the group's own, and lets a panic go on at once.
// The goroutines may never end then: nothing has told them to, or they need a lock that the panic left held.
// The program would stop working with nothing in its log, and nothing would restart it.
func Wait(group *sync.WaitGroup) {
	if cause := recover(); cause != nil {
		panic(cause)
	}
	group.Wait()
}
