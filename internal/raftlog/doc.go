// Package raftlog is the replicated log, and the storage of the state machine that it drives. A commit takes one round
// trip and one disk sync. Followers hear of it one trip later, unless [Config.Busy] says that work is urgent.
// docs/recovery.md says what an operator sees of it.
//
// # Elections
//
//   - The voters elect another leader at once if its connection closes, or if it is silent for 350 ms, or for 200 ms
//     around a close. An overloaded replica waits longer, and a leader with heavy work can ask for up to 1.1 s more.
//   - A leader hands over when it is stopped, or when its disk falls 300 ms behind.
//   - If commits stall for 1 s while some voter has no leader, the others elect a new one, if they are a majority.
//   - A start that cannot prove its disk, as after a reboot, brings one quick election, timed to miss the close.
//   - A leader that cannot reach any of some committee's mergers gives way, after about 7 s, to a voter that can.
//   - A leader whose sets are overdue stands aside: see [Log.StandAside].
//
// A leader that loses its place waits up to 2 s to learn whether a change was committed, and only then calls it
// uncertain.
//
// An operator's change is answered once every voter has synced it, so that any one's backup has it. A voter that takes
// over 1 s is not waited for.
//
// # Starts and repairs
//
// A starting replica makes sure that no earlier leader can still commit, which needs no clock. It takes the latest list
// of voters that any other tells it, or that of members.json. Unless most voters have stayed up, it gives unknown
// members 1 s to call. lab/recovery checks every state of a small model of this.
//
// Those rounds need only the log, so the machine can load meanwhile: see [Config.LoadOutline].
//
// A mere restart of the process needs none of that. The machine's memory says how far its last run had written, and the
// voters that stayed up say that no other run came in between.
//
// A repair copies everything from one peer. If every voter is damaged or empty, a replica copies its own store instead,
// and takes from its peers what it cannot read. So does a backup.
package raftlog
