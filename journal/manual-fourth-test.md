# The manual, followed as a new user

The program was a327eeb4, as real processes on two cores.

| what ran | result |
| --- | --- |
| The first demo, with an empty build cache | 2 min 57 s, and all clear faults found |
| The README's own lines | No line blind after 30 s. A ticket came 12 s after the unplugging. |
| The operations page, pasted whole | It passed in 10.5 minutes, beside two other clusters. |
| The guide, with local folders in place of ssh and systemd | It passed. The regions took 29 minutes, with no alert and no blind line. |
| Then a site and a region lost, a voter rebooted, all rebuilt, and the steps for a stolen aggregator | One page, after 19 s. `verify` passed. |
| Recovery: a vouch, one survivor, voters gone for good, new addresses, a forgotten `create.token`, a corrupt block, a lost folder | All worked. The manual lacked the last. |
| The runbooks for a fault, blind lines, no majority, an unreachable Alertmanager, a lost aggregator and a damaged disk | They worked, but for `/explain` on a collector that speaks HTTPS. |
| Mistyped commands and configs, and variants of an inventory, a token and a config | Clear refusals, but for the finds below |

## Finds

None is known to have come with a fix after 0.5.0.

- [A second collector on one folder](bugs/manual-two-collectors-one-folder.md) hid clear faults.
- [An empty flag](bugs/manual-empty-flag-widens.md) silenced a whole region.
- [A rekey](bugs/manual-rekey-skips-saved-token.md) locked the operator out.
- [`alerts` blamed missing reports](bugs/manual-all-blind-blames-reports.md) when all had come.
- [An example of the demo](bugs/manual-demo-example-starves.md) starved on two cores.

## Leads

- Two copies of a collector's folder can run at once, and `quorvet collectors` shows nothing odd. One with no samples should race the other as in the first find.
- The API calls a late list incomplete whenever every line is blind, even with all reports in.
- A port that a script has saved as `3.0` is another port than `3`. A silence on it was not tried.
- `accept --incident`, on one with no affected line, answers `the body needs "lines"`. `windows --since=-1h` is taken as no flag.
- Some errors in a metric config name Go's types, as for `accept_after: 7d`.
- Not run: sign-on, Ansible, NetBox, the shipped feeds, clocks, the other runbooks, and the console beyond signing in.
