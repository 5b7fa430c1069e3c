// Package incident turns each window's alerts and blind lines into the few incidents that people can act on. It does no
// I/O and reads no clock.
//
// docs/reference/incidents.md has the rules. These are their finer thresholds, for windows of 10 s and pages at ten lines.
//
// # Opening and grouping
//
// The network is made of regions as a region is of nodes. For 5 minutes after its page, an incident takes whatever else
// fails in its place. After that, a place within it that fails gets its own. New lines do not count as blind while their
// collectors are learning them, for up to 30 more polls. Late alerts that are over a minute old are "found afterwards",
// unless their lines are still undecided.
//
// # Faults that stand (standing.go, onsets.go, grace.go)
//
// Every window groups the lines that are down and have no page, by their onsets, wherever a node has ten that began within
// 5 minutes, three or more to a port. A line alerts until something says otherwise: for up to a minute, if it is undecided.
//
// # Lines that fail slowly (slow.go)
//
// Lines that fail over 5 minutes apart look like modems that are switched off. Their place pages once ten are down,
// half of them for over 5 minutes, and both of these hold:
//
//   - They are four times as many as the rest of the region and of the network would suggest, and too many for chance.
//     Or they are 90% of the place.
//   - They are a quarter of the place. In a port or node, 5% will do if they all alert.
//
// A line that never had a verdict does not count as down. A port or node also pages if ten are down, and they are 90%
// of its lines that ever had one.
//
// # Scattered lines (scatter.go)
//
// They page if, within 5 minutes, there are 50 more than four times the last hour's usual number. For blind lines it is
// 20 more, or 0.05% of the place. Those that have stayed blind for 2 minutes are also compared with their own usual number.
// Scattered faults must also be a sixth of those that already stand, or a hundredth
// within one window. The blind nodes of a dead committee have one cause, and are one incident.
//
// # Paging again (lifecycle.go, outages.go)
//
//   - An acknowledged region pages again for ten lines of one port, or for 0.5% of all its lines.
//   - A line that returns counts once its alert is clear, or has come in 4 of 6 windows.
//   - Blind lines get no page of their own if they began with a fault of their place, and that has a quarter of all the lines.
//   - A port that grows to its node within a minute does not page again, unless it was acknowledged.
//   - Scattered faults that become an outage page again if they were scattered for over a minute.
//
// # Power cuts (power.go, power_fit.go, lost_gasps.go, awaited.go)
//
// A place with no ports has lost its power if ten lines, and 5% of it, have gone off, and far more than elsewhere. A port's
// power is back once under a quarter of the lines that it lost have been off within 5 minutes. In each window the collectors
// of up to 128 newly alerting lines are asked for their causes, and of 4 while no line is off.
//
// # Places that alert as a whole (place_alerts.go, degraded.go)
//
// A degraded place gets no ticket while most of its lines have alerted within 4 minutes, or been off within 5.
// A ticket joins a fault that has ten of its lines, or half, and whose place holds its own.
//
// # Silences and causes (mute.go, survey.go)
//
// Only the Tracker mutes an incident or releases it. If a released incident has weak alerts, all its lines count as down.
// A metric is one of an incident's causes if a third of its surveyed lines give it. Small whole numbers are taken for codes.
//
// # Lines that are left or moved (remnant.go, rewire.go)
//
// An incident follows its lines if their place is renamed, or many are moved. When too few lines to page are left of a
// critical incident, and at most half of it, it ends, and those get warnings.
// A port or node that is under 5% of a regional outage gets its own page if it is left. A larger one keeps the outage
// open. A few lines that are moved to a far healthier place leave it. If ten of them are down, their new place pages.
package incident
