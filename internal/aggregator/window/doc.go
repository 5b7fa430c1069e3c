// Package window is the path from a window's close to its committed set, and on to its final late list.
//
// Each committee has three owners: the aggregators to which its collectors stay connected. A view is a merge of one
// committee's reports. A calm window takes five hops:
//
//  1. Each collector sends its report to the first owner of its committee, and a copy to the second.
//  2. Whoever holds most of a committee's reports merges them, and delivers the view to the leader unasked. The second
//     owner merges its copies only when the first is silent, the leader asks, or part of the committee reports to it.
//  3. With a view of every committee, the leader ranks them and proposes the set.
//  4. A majority acknowledges it.
//  5. Readers have it. Its label follows in a second commit.
//
// Nothing waits for a line in doubt. The set names it undecided, its committee's holders go on delivering views until
// the cutoff, and the faults that those show are late alerts. A view replaces another only if it has all of that
// one's seats, since a smaller view can show a fault that a larger one does not.
//
// Step functions make every decision: [holder] and [puller] on each aggregator, and [tally] on the leader. [tallyPhase]
// names the states of a window. [Node] gives them the time, the network and the log.
//
// # When an owner stops waiting
//
// An owner goes by how many reports have come ([Arrivals]), and never by what they say. So a liar cannot make it wait.
// It sends its views:
//
//   - At once, with all of a committee's reports, or 99% of all its reports.
//   - From 80 ms after the close, with all of a committee's seats that were punctual in the last window, or 99.5% of all those.
//     That holds only if at most a fourteenth of the seats were not.
//   - From then too, 2.25 times as long after the close as 80% of all seats took. Just after an outage, at once with 95%.
//   - When reports stop coming, and at least 80 ms after the close, with 80% or more.
//   - The same but at least 0.35 s, with 40% or more.
//   - The same but at least 2 s, with fewer.
//
// The last three shares are of the reports that an earlier window had by its cutoff. So dead collectors are soon not
// waited for, while slow ones are.
//
// Before that, an owner tells the leader which seats it has. If another aggregator has named seats that a view lacks, and
// those could make a line alert or end its blindness, the leader fetches them and merges them itself. The set waits for that
// twice at most: for those named before the first views, and for the rest. It fetches about 100,000 lines at most.
// A new leader gives the holders that have told it nothing 0.2 s to name theirs.
// Second owners name their copies too. The set waits for those only if it would otherwise call a line blind or undecided.
// In a storm, the leader fetches the reports of only so many lines at a time.
//
// # When an owner fails
//
// Until the set is committed, all aggregators exchange quick heartbeats. Two mergers do not, and hear of each other from the rest.
//
//   - If an owner's connection closes, its collectors send to the next owner.
//   - If its heartbeats stop for about 0.13 s, the next owner asks the collectors for their reports. This needs no
//     leader.
//   - If they have stopped for 2.5 s, now or in the last 10 s, the next owner asks before each close, since some
//     collectors may still send to the first.
//   - A collector that has no acknowledgement for 1.5 s, or up to 2.5 s in a large fleet or a storm, sends to the other owners.
//     If all three are silent, it also
//     dials other aggregators.
//   - For a committee whose owners are all silent, a late list waits under 3 s longer, or 4 s if they have just failed.
//     A set waits under 3 s, if they failed in the last 10 s. For that, a third owner that restarted in the last minute
//     counts as failed.
//   - If an owner is silent while another's view lacks reports that matter, the set waits for the leader's request, since
//     the other copies may be with a third. For weak lines alone, it waits only if those views lack over 0.5% of the punctual seats.
//   - If an aggregator has not answered about late alerts 2 s after the cutoff, the others ask for the reports that it
//     had. A new leader waits 0.4 s for it.
//
// # When reports are missing
//
// If the leader lacks a view, or part of a committee's reports, it has every aggregator ask those collectors. It does so a little
// after most views have come, or as soon as all have. Holders
// send on any reports that are split between them. Lines whose reports do not come within 2 s are undecided.
//
//   - That call also asks for the reports that would keep any other line from being blind or undecided.
//   - The leader also asks if a view of mostly JSON reports lacks most of the other collectors. JSON reports go to all
//     three owners, so another probably has the rest.
//   - If most voters do not answer, the leader waits, since it is the one that is cut off.
//   - If four fifths of the usual reports are missing, the set waits, until the cutoff at most. What has come could be
//     mostly liars'.
//   - In the 10 s after most voters were down, the set waits if a fifth of all reports are missing, since collectors
//     come back in waves. It waits a quarter longer, unless 95% are in.
//
// # When an aggregator may be cut off
//
//   - It sends its collectors to the others once no leader has heard it for 3 s. It does the same if for 3 s it lacks
//     the leader's newest epoch, or over 10 s of its sets, since its disk may hang.
//   - It acknowledges no report if heartbeats to or from the leader stop while a set is due, and either most voters are
//     lost too or another still has that leader. Its collectors then treat it as silent.
//   - If a majority could do without three aggregators, it answers a JSON report only once it has reached the leader,
//     and otherwise with 503.
//
// # After an outage
//
// An outage ends when most voters come back. A jump ahead in the cluster's time counts the same, and so does an epoch
// that is announced after its window's close.
//
// A set never waits for the past. A window that is past its deadline is committed at once, with no set, and the live
// ones follow. Such a window is missed, and so is any other that closed before the outage ended and still needs a report at its
// cutoff. Any other list ends at its cutoff, whoever is absent. If it still needs a report, its window is missed from then on,
// and further alerts go into its addendum. So do those of a list that [backlog.listWaits] gives up on.
//
// A list of 500,000 undecided lines or more that is still open at its deadline is missed too, so that no set waits for its steps.
// Unless an outage came first, it has the next turn and ends with it, whoever is absent.
//
// Missed windows have goroutines of their own, on the leader and on each holder. They take turns, oldest first:
// one at a time, or a few if they have under 500,000 lines between them. No
// turn starts around a close, or while a live set waits for collectors that are linking again. In a turn:
//
//  1. The leader names the committees that it needs.
//  2. Their owners pull the reports from the collectors. Each link is asked for one window at a time.
//  3. The owners merge the reports, send the views, and drop what they have no room to keep.
//  4. The leader commits the alerts that those prove, and then which committees it still waits for. The others'
//     collectors drop their reports.
//
// A window has an extra turn at once if reports that make a new view have come unasked, and there is room.
// Later turns ask only for the seats that were missing, and for the rest if one of those has come. The leader itself
// merges reports that are split between owners. A window ends when no report that it needs may still come: see
// [backlog.mayGrow]. A tally holds nothing that the log and the reports cannot give again, so it starts afresh under a
// new leader, or when a quarantine changes the seats.
//
// Of the windows that are over a day old, only the first few take turns. The rest wait on shelves: see shelves.go.
//
// Reporters that answer no pulls, such as those in JSON, send their whole backlog unasked, oldest first. An aggregator keeps what fits
// its budget, and has the rest sent again later.
//
// # The states of a window
//
//	gathering -> gathered, or resting at its deadline
//	gathered  -> open, or resting at its deadline
//	open      -> finished when no line is in doubt, or at the cutoff; missing if an outage came first
//	finished  -> resting if it needs a report; missing if an outage came first
//	missing   -> resting
//	resting   -> pulling
//	pulling   -> resting or ended
package window
